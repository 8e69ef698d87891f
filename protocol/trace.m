-- The digests of puts that are only in memory, a power cut, and whether their replay is compared.
-- Puts are numbered from 1, in one epoch. Holder 0 is near, and holder 1 is far.

type Flaw: enum { none, far_alone, stop_waiting, keep_failed_log, discard_counts_as_written,
                  no_log_no_loss, needs_both_logs };

const
  FLAW: none; PUTS: 3;
  BAD_DISKS: 2;
  STUCK_AND_LOST: false;   -- one disk may be stuck, and the other then fill up or be lost

type
  Count: 0..PUTS;
  Holder: 0..1;
  Fate: enum { sound, full, stuck, lost };

var
  taken, seen: Count;              -- by far, and by consumers
  fate: array [Holder] of Fate;
  log: array [Holder] of Count;
  has_log: array [Holder] of boolean;
  answered: array [Holder] of Count;   -- as far has heard it
  written: array [Holder] of boolean;
  cut: boolean;
  outcome: enum { undecided, resumed, refused };
  done: boolean;

function kept(h: Holder): Count; begin return has_log[h] ? log[h] : 0; end;
function bad_disks(): 0..2; begin return (fate[0] = sound ? 0 : 1) + (fate[1] = sound ? 0 : 1); end;

startstate begin
  taken := 0; seen := 0; clear fate; clear log; clear answered; clear written;
  for h: Holder do has_log[h] := true; end;
  cut := false; outcome := undecided; done := false;
end;

rule "far takes a put" !cut & taken < PUTS ==> begin taken := taken + 1; end;

ruleset h: Holder do
  ruleset f: Fate do
    rule "a disk goes bad"
      outcome = undecided & fate[h] = sound & f != sound & cut = (f = lost) & bad_disks() < BAD_DISKS
      & (STUCK_AND_LOST | taken = 0 | fate[1 - h] = sound | (f = stuck) = (fate[1 - h] = stuck)) ==>
    begin fate[h] := f; has_log[h] := f != lost; end;
  end;

  rule "a disk writes" !cut & fate[h] = sound ==> begin log[h] := taken; end;

  rule "far hears of a write" !cut & fate[h] = sound ==>
  begin answered[h] := log[h]; written[h] := true; end;

  rule "a full disk discards its log, and far hears" !cut & fate[h] = full ==> begin
    has_log[h] := FLAW = keep_failed_log;
    answered[h] := taken; written[h] := FLAW = discard_counts_as_written;
  end;

  rule "far does without a disk"
    !cut & seen < taken & fate[h] != sound
    & (FLAW = stop_waiting | (written[1 - h] & answered[1 - h] > seen & fate[h] = stuck)) ==>
  begin seen := seen + 1; end;
end;

rule "both disks have answered"
  !cut & answered[1] > seen & (answered[0] > seen | FLAW = far_alone) ==>
begin seen := seen + 1; end;

rule "the power fails" !cut ==> begin cut := true; end;

rule "the source decides" cut & outcome = undecided ==> begin
  if FLAW = no_log_no_loss | (FLAW = needs_both_logs ? has_log[0] & has_log[1] : has_log[0] | has_log[1])
  then outcome := resumed; else outcome := refused; end;
end;

invariant "no step gets two versions in silence" outcome = resumed -> kept(0) >= seen | kept(1) >= seen;
invariant "a run with one bad disk is never refused" outcome = refused -> bad_disks() = 2;

rule "the story is over" outcome != undecided ==> begin done := !done; end;
