-- The gets of a reader without checkpoints, power cuts that take its cursor, and where each new life begins.
-- Reads are numbered from 0. Holder 0 is near, and holder 1 is far. A synced shard is as far alone.

type Flaw: enum { none, start_by_traces, start_by_puts, start_by_marks, one_more, answer_unwritten,
                  new_file_lacks_gets, marks_by_gets };

const
  FLAW: none; READS: 4; CUTS: 2;
  BAD_DISKS: 1;   -- each is lost in a power cut, or is so slow that far does without it
  SOURCELESS: false;   -- no producer's digests then tell which reads it may have made

type
  Count: 0..READS + 1;
  Holder: 0..1;

var
  phase: enum { DEAD, IDLE, ASKED, CONFIRMED };  next: Count;
  made: Count;                     -- as the producer's digests have it
  unread, begun, offered: Count;  -- the holders' cursor. A new life begins at `unread`
  saved: record unread, begun, offered: Count; end;
  log: array [Holder] of Count;
  waits: boolean;                 -- far, for its disk
  returned: Count;                -- the referee
  cuts: 0..CUTS;  bad: 0..BAD_DISKS;  done: boolean;

function most(a, b: Count): Count; begin return a > b ? a : b; end;

function reach(): Count; begin
  switch FLAW
    case start_by_traces: return most(unread, begun);
    case start_by_puts: return made;
    case start_by_marks: return offered;
    case one_more: return unread + 1;
    else return unread;
  end;
end;

procedure save(); begin saved.unread := unread; saved.begun := begun; saved.offered := offered; end;

startstate begin
  phase := IDLE; next := 0; made := 0; unread := 0; begun := 0; offered := 0; clear saved; clear log;
  waits := true; returned := 0; cuts := 0; bad := 0; done := false;
end;

rule "the producer puts" made < READS ==> begin made := made + 1; end;

rule "a get begins" phase = IDLE & next < READS ==> begin
  phase := ASKED;
  unread := most(unread, next); begun := most(begun, next + 1); offered := most(offered, next + 1);
end;

ruleset h: Holder do
  rule "a log is written" true ==> begin log[h] := most(log[h], begun); end;
  rule "a log begins a new file" true ==> begin log[h] := FLAW = new_file_lacks_gets ? 0 : begun; end;
end;

rule "far confirms the get" phase = ASKED & (log[1] > next | !waits | FLAW = answer_unwritten)
==> begin phase := CONFIRMED; end;

rule "the get returns" phase = CONFIRMED & (next < made | SOURCELESS) ==> begin
  phase := IDLE; next := next + 1; unread := most(unread, next); returned := most(returned, next);
end;

rule "far does without its disk" waits & bad < BAD_DISKS ==> begin waits := false; bad := bad + 1; end;

rule "the shard is saved" true ==> begin save(); end;

ruleset loses: boolean; h: Holder do
  rule "the power fails" cuts < CUTS & (loses -> bad < BAD_DISKS) ==> begin
    cuts := cuts + 1; phase := DEAD; waits := true;
    if loses then bad := bad + 1; log[h] := 0; end;
    unread := saved.unread; begun := most(saved.begun, most(log[0], log[1]));
    offered := most(saved.offered, FLAW = marks_by_gets | SOURCELESS ? begun : most(begun, made));
    save();
  end;
end;

ruleset first: 0..READS do
  rule "a new life begins" phase = DEAD & unread <= first & first <= reach() ==> begin
    assert first <= returned "a first get skips a read that never returned";
    assert offered >= returned | (SOURCELESS & bad > 0) "a read is repeated without its mark";
    phase := IDLE; next := first;
  end;
end;

rule "the run is over" next = READS ==> begin done := !done; end;
