-- A synced shard's two logs and their marks, a power cut, and the disk that the next job starts from.
-- Writes are numbered from 1, in one epoch. Holder 0 is near, and holder 1 is far.

type Flaw: enum { none, no_mark, mark_own_write, mark_on_receipt, answer_one_disk, first_disk_back,
                  mark_if_unreadable, answer_unkept, keep_unsynced };

const
  FLAW: none; WRITES: 3;
  BAD_DISKS: 2;   -- at most one is unreadable or cut short, and at most one is an old copy
  KEEPER: false;   -- a third broker keeps a mark. The holders' own may then lag
  MARKS_LAG: false;   -- a write may be lost although it was acknowledged, if no mark had reached it

type
  Count: 0..WRITES;
  Holder: 0..1;
  Fate: enum { sound, unreadable, short, old };

var
  ordered: Count;                  -- by far
  log, mark: array [Holder] of Count;
  far_synced, told_far: Count;     -- as near has heard it, and on its way to far
  acknowledged, kept: Count;
  cut: boolean;
  fate: array [Holder] of Fate;
  back: array [Holder] of boolean;
  recorded: Count;                 -- the highest mark that the coordinator was handed
  overdue: boolean;                -- half of `lost` has passed
  outcome: enum { undecided, resumed, refused };  start: Count;
  done: boolean;

function least(a, b: Count): Count; begin return a < b ? a : b; end;
function most(a, b: Count): Count; begin return a > b ? a : b; end;
function readable(h: Holder): boolean; begin return back[h] & fate[h] != unreadable; end;
function newest(): Count; begin return most(readable(0) ? log[0] : 0, readable(1) ? log[1] : 0); end;
function bad_disks(): 0..2; begin return (fate[0] = sound ? 0 : 1) + (fate[1] = sound ? 0 : 1); end;

startstate begin
  ordered := 0; clear log; clear mark; far_synced := 0; told_far := 0; acknowledged := 0; kept := 0;
  cut := false; clear fate; clear back; recorded := 0; overdue := false;
  outcome := undecided; start := 0; done := false;
end;

----------------------------------------------------------------------------------- A job

rule "far orders a write" !cut & ordered < WRITES ==> begin ordered := ordered + 1; end;

ruleset h: Holder do
  rule "a disk syncs a write" !cut & log[h] < ordered ==> begin
    log[h] := log[h] + 1;
    if FLAW = mark_own_write then mark[h] := log[h]; end;
  end;
end;

rule "near hears that far has synced" !cut ==> begin far_synced := log[1]; end;

rule "the keeper syncs a mark" !cut & KEEPER ==>
begin kept := FLAW = keep_unsynced ? ordered : least(log[0], far_synced); end;

rule "near answers" !cut ==> begin
  acknowledged := FLAW = answer_one_disk ? log[0] : least(log[0], far_synced);
  if KEEPER & FLAW != answer_unkept then acknowledged := least(acknowledged, kept); end;
  told_far := FLAW = mark_on_receipt ? ordered : least(log[0], far_synced);
end;

ruleset h: Holder do
  rule "a mark reaches the disk" !cut & FLAW != no_mark ==> begin mark[h] := most(mark[h], told_far); end;
end;

--------------------------------------------------------------------------- The power cut

rule "the power fails"
  !cut & (MARKS_LAG | KEEPER | FLAW != none | least(mark[0], mark[1]) >= acknowledged) ==>
begin cut := true; recorded := kept; end;

ruleset h: Holder do
  alias spoilable: cut & !back[0] & !back[1] & fate[h] = sound & bad_disks() < BAD_DISKS do
    rule "a log cannot be read" spoilable & (fate[1 - h] = sound | fate[1 - h] = old) ==>
    begin fate[h] := unreadable; end;

    ruleset earlier: Count do
      rule "a log is cut short" spoilable & (fate[1 - h] = sound | fate[1 - h] = old) & earlier < log[h] ==>
      begin fate[h] := short; log[h] := earlier; end;

      rule "a disk is an old copy" spoilable & fate[1 - h] != old & earlier < log[h] ==>
      begin fate[h] := old; log[h] := earlier; mark[h] := least(mark[h], earlier); end;
    end;
  end;

  rule "a broker enlists" cut & !back[h] ==> begin
    back[h] := true;
    if fate[h] = unreadable | FLAW != mark_if_unreadable then recorded := most(recorded, mark[h]); end;
  end;
end;

rule "time passes" cut ==> begin overdue := true; end;

rule "the coordinator decides"
  outcome = undecided & (readable(0) | readable(1))
  & (FLAW = first_disk_back | (back[0] & back[1] & (overdue | (readable(0) & readable(1))))) ==>
begin
  if newest() < recorded then outcome := refused; else outcome := resumed; start := newest(); end;
end;

invariant "no acknowledged write is lost in silence" outcome = resumed -> start >= acknowledged;
invariant "a run with one bad disk is never refused" outcome = refused -> bad_disks() = 2;

rule "the story is over" outcome != undecided ==> begin done := !done; end;
