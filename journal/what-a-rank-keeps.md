# What a rank keeps, and for how long it counts

An audit after `record/06`. A step's saved bytes change only behind a fence: a rewind, or a power cut that took steps. A fence
ends every life. So bytes that were once right for an input and a time stay right for that life.

| It keeps | It counts | Checked by |
| --- | --- | --- |
| A board | While the attachment's word is open, and the line's stamp is unchanged | `BoardSource`, before and after every use |
| A frame built ahead | For the life, since its board vouched for it after the build | `ahead.build`. Its get must still note the read |
| The caller's `out` arrays | They are written only once the read is made | `Input.get` |
| A delivery | Only from the present near holder, for the present ticket | `Session._answer` |
| A producer's address | Until a fence | `ShardState.resume` blanks it. The greeting names the producer's life and the run |
| A packet | For the life. It is sent only for bytes that both holders have, and has a digest | `Output._answered` |
| A segment and its slots | For one attachment, and only if the broker has mapped it | `Session._confirmed` |
| Plans of rows | For one attachment. A plan's number has its epoch | `Output._forget_rows` |
| Credit | For the life. It is a bound on storage, and gives no value | |
| The word that it may read | Until near closes it, or the rank's sockets say that the attachment is over | `Input._build` |
