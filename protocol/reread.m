-- A reader with checkpoints, and where its next life may begin once a source has lost puts.
-- The source never restarts to the same bits. Read r has the WIDTH puts that end at r * WIDTH.
-- A life keeps the results of the reads before its first, and overwrites the others.

type
  Flaw: enum {
    none, any_beginning, last_loss_only, by_first_put, checkpoint_unsynced, doubt_unreached,
    disk_is_exact, judges_all_reads, judges_before_checkpoint };

const
  FLAW: none; READS: 3; WIDTH: 1; CUTS: 2;
  PUTS: READS * WIDTH;

type
  Read: 1..READS;  Position: 1..READS + 1;  Step: 1..PUTS;  Time: 1..PUTS + 1;
  Generation: 0..CUTS + 1;
  -- `unread` moves with a note. `reach` is past a read as soon as far has confirmed its get.
  Cursor: record unread, reach: Position; end;

var
  generation: Generation;
  next, synced: Time;
  bits: array [Step] of Generation;
  lost_from: array [Generation] of 0..PUTS + 1;   -- 0 if that start lost nothing
  cursor, on_disk: Cursor;
  reached, checkpoint: Position;
  alive, unnoted: boolean;  at: Position;         -- the rank, and its next read
  has: array [Step] of Generation;  made: Position;   -- the referee, and the rank's own files
  done: boolean;

function puts_before(r: Position): Time; begin return (r - 1) * WIDTH + 1; end;

function is_refused(first: Position): boolean;
var until: 0..PUTS + 1;
begin
  if FLAW = any_beginning then return false; end;
  until := puts_before(first < reached | FLAW = judges_all_reads ? first : reached);
  if FLAW = by_first_put & until > 1 then until := until - WIDTH + 1; end;
  return exists g: Generation do
    lost_from[g] > 0 & lost_from[g] < until & (FLAW != last_loss_only | g = generation)
    & (lost_from[g] >= puts_before(checkpoint) | FLAW = judges_before_checkpoint)
  end;
end;

startstate begin
  generation := 1; next := 1; synced := 1; clear bits; clear lost_from; clear has;
  clear cursor; clear on_disk; reached := 1; checkpoint := 1; at := 1; made := 1;
  alive := true; unnoted := false; done := false;
end;

rule "the source puts" next <= PUTS ==> begin bits[next] := generation; next := next + 1; end;
rule "the source's disks are synced" true ==> begin synced := next; end;

rule "far confirms a get" alive & !unnoted & at <= READS
==> begin if at + 1 > cursor.reach then cursor.reach := at + 1; end; end;

rule "the get returns" alive & !unnoted & at < cursor.reach & puts_before(at + 1) <= next ==> begin
  for t: Step do if puts_before(at) <= t & t < puts_before(at + 1) then has[t] := bits[t]; end; end;
  at := at + 1; made := at; unnoted := true;
end;

rule "the holders hear of its note" unnoted
==> begin unnoted := false; if at > cursor.unread then cursor.unread := at; end; end;

rule "the cursor reaches the disks" true ==> begin on_disk := cursor; end;

rule "a checkpoint completes"
  alive & !unnoted & at > checkpoint & (puts_before(at) <= synced | FLAW = checkpoint_unsynced)
==> begin checkpoint := at; on_disk := cursor; end;

rule "the rank is killed, and its last note is lost" alive ==> begin alive := false; unnoted := false; end;

ruleset source_too: boolean; reader_too: boolean do
  rule "shards go back to their disks" generation <= CUTS & (source_too | reader_too)
  ==> var most: Position; begin
    generation := generation + 1; alive := false; unnoted := false;
    if source_too then
      next := synced; lost_from[generation] := next;
      for t: Step do if t >= next then bits[t] := 0; end; end;
    end;
    if reader_too then cursor := on_disk; end;
    most := (FLAW = doubt_unreached & !reader_too) | (FLAW = disk_is_exact & reader_too)
      ? cursor.unread : cursor.reach;
    if most > reached then reached := most; end;
    on_disk := cursor;
  end;
end;

ruleset first: Position do
  rule "a life begins at its checkpoint, at next_time, or at a restart file of its own"
    !alive & checkpoint <= first & first <= cursor.reach & first <= made
  ==> begin
    if is_refused(first) then
      assert first > checkpoint "a life is refused at its checkpoint";
      assert reached > checkpoint "a life is refused for reads of its own generation";
    else
      alive := true; at := first; made := first;
      for t: Step do if t >= puts_before(first) then has[t] := 0; end; end;
    end;
  end;
end;

invariant "a step has two versions" alive -> forall t: Step do has[t] = 0 | has[t] = bits[t] end;

rule "the run is over" at > READS ==> begin done := !done; end;
