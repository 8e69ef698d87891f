-- The digests of puts that are only in memory, a power cut, and whether their replay is compared.
-- Puts are numbered from 1, in one epoch. Holder 0 is near, and holder 1 is far.

type Flaw: enum { none, far_alone, stop_waiting, keep_failed_log, discard_counts_as_written,
                  no_log_no_loss, needs_both_logs, lag_unrecorded, lag_only_told, lag_ends_early,
                  both_lagged_refused, saved_before_compared, stop_forgives };

const
  FLAW: none; PUTS: 3;
  BAD_DISKS: 2;
  REPORTS: 3;              -- of far to the coordinator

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
  reports, recorded: 0..REPORTS;   -- the last that far has made, and that the coordinator has
  report: array [0..REPORTS] of array [Holder] of boolean;   -- whose log may lag
  lags_from: array [Holder] of 0..REPORTS;   -- the report from which all say so, if the last does
  has_failed: array [Holder] of boolean;
  cut: boolean;
  outcome: enum { undecided, resumed, refused };
  done: boolean;

function kept(h: Holder): Count; begin return has_log[h] ? log[h] : 0; end;
function bad_disks(): 0..2; begin return (has_failed[0] ? 1 : 0) + (has_failed[1] ? 1 : 0); end;
function trusted(h: Holder): boolean; begin return has_log[h] & !report[recorded][h]; end;
function awaited(h: Holder): boolean;
begin return fate[h] = stuck & written[1 - h] & answered[1 - h] > seen; end;

procedure tell(); begin
  reports := reports + 1;
  for h: Holder do report[reports][h] := lags_from[h] > 0; end;
end;

startstate begin
  taken := 0; seen := 0; clear fate; clear log; clear answered; clear written;
  for h: Holder do has_log[h] := true; end;
  reports := 0; recorded := 0; clear report; clear lags_from; clear has_failed;
  cut := false; outcome := undecided; done := false;
end;

rule "far takes a put" !cut & taken < PUTS ==> begin taken := taken + 1; end;

ruleset h: Holder do
  ruleset f: Fate do
    rule "a disk goes bad"
      outcome = undecided & fate[h] = sound & f != sound & cut = (f = lost)
      & (has_failed[h] | bad_disks() < BAD_DISKS) ==>
    begin fate[h] := f; has_log[h] := f != lost; has_failed[h] := true; end;
  end;

  rule "a stuck disk wakes" !cut & fate[h] = stuck ==> begin fate[h] := sound; end;

  rule "a disk writes" !cut & fate[h] = sound ==> begin log[h] := taken; end;

  rule "far hears of a write" !cut & fate[h] = sound ==>
  begin answered[h] := log[h]; written[h] := true; end;

  rule "a full disk discards its log, and far hears" !cut & fate[h] = full ==> begin
    has_log[h] := FLAW = keep_failed_log;
    answered[h] := taken; written[h] := FLAW = discard_counts_as_written;
  end;

  rule "far tells of a slow disk" !cut & awaited(h) & lags_from[h] = 0 & reports < REPORTS ==>
  begin lags_from[h] := reports + 1; tell(); end;

  rule "far does without a disk"
    !cut & seen < taken & fate[h] != sound
    & (FLAW = stop_waiting | (awaited(h) & (FLAW = lag_unrecorded
       | (lags_from[h] > 0 & (lags_from[h] <= recorded | FLAW = lag_only_told))))) ==>
  begin
    seen := seen + 1;
    assert log[1 - h] >= seen | FLAW = stop_waiting "a step is untraced, though one disk has room";
  end;

  rule "far tells that it has caught up"
    !cut & lags_from[h] > 0 & (answered[h] >= seen | FLAW = lag_ends_early) & reports < REPORTS ==>
  begin lags_from[h] := 0; tell(); end;
end;

rule "the coordinator records a report" !cut & recorded < reports ==>
begin recorded := recorded + 1; end;

rule "both disks have answered"
  !cut & answered[1] > seen & (answered[0] > seen | FLAW = far_alone) ==>
begin seen := seen + 1; end;

rule "the power fails" !cut ==> begin cut := true; end;

rule "the source decides" cut & outcome = undecided ==> begin
  if FLAW = no_log_no_loss | (has_log[0] & has_log[1] & FLAW != both_lagged_refused)
     | ((trusted(0) | trusted(1)) & FLAW != needs_both_logs)
  then outcome := resumed; else outcome := refused; end;
end;

rule "the run is stopped and started" outcome = refused & FLAW = stop_forgives ==>
begin outcome := resumed; end;

ruleset step: 1..PUTS do
  rule "far saves a replay with other bytes"
    outcome = resumed & ((kept(0) < step & kept(1) < step) | FLAW = saved_before_compared) ==>
  begin assert step > seen "a step has two versions"; end;
end;

invariant "no step gets two versions in silence" outcome = resumed -> kept(0) >= seen | kept(1) >= seen;
invariant "a run with one bad disk is never refused" outcome = refused -> bad_disks() = 2;
invariant "one with both logs is never refused" outcome = refused -> !(has_log[0] & has_log[1]);

rule "the story is over" outcome != undecided ==> begin done := !done; end;
