-- A job begins with three members' disks, of which one may be an old copy: it has forgotten writes
-- that it acknowledged. The two newest start. When may the third vote with the disk that it has?
-- Raft is taken as given: two running members make a quorum, and the longer log leads.

type Flaw: enum { none, all_start_at_once, third_after_the_others_run, third_is_erased };

const FLAW: none;

type
  Member: 0..2;
  Writes: 0..4;

var
  log: array [Member] of Writes;
  runs, trusted: array [Member] of boolean;
  third, lost: Member;
  has_lost, has_come, idle: boolean;
  acked: Writes;

function others_trusted(): boolean; begin
  return forall m: Member do m = third | (runs[m] & trusted[m]) end;
end;

-- Each write was on two disks, and then one disk went back.
ruleset behind: Member; lag: 0..2; old: Member; kept: 0..2; last: Member do
  startstate begin
    for m: Member do
      log[m] := m = behind ? lag : 2;
      if m = old & kept < log[m] then log[m] := kept; end;
      runs[m] := false; trusted[m] := false;
    end;
    third := last;
    -- The marks are taken to show so much: a disk with every write is among the two that start.
    if forall m: Member do m = third | log[m] < 2 end then third := (third + 1) % 3; end;
    acked := 2; lost := 0; has_lost := false; has_come := false; idle := false;
  end;
end;

function is_lost(m: Member): boolean; begin return has_lost & lost = m; end;

ruleset m: Member do
  rule "one of the two newest resumes" m != third & !runs[m] & !is_lost(m) ==> begin
    runs[m] := true;
  end;

  rule "a machine is lost" !has_lost ==> begin
    has_lost := true; lost := m; runs[m] := false;
  end;
end;

rule "the third decides"
  !has_come & !is_lost(third)
  & (others_trusted() | FLAW = all_start_at_once
    | (FLAW = third_after_the_others_run & forall m: Member do m = third | runs[m] end))
==> begin
  has_come := true;
  if FLAW = third_is_erased then log[third] := 0; else runs[third] := true; end;
end;

rule "a learner is promoted" has_come & !runs[third] & !is_lost(third) & others_trusted() ==> begin
  log[third] := acked; runs[third] := true;
end;

ruleset a: Member; b: Member do
  rule "two members commit a write, and so come to be trusted"
    a != b & runs[a] & runs[b] & log[a] >= log[b]
  ==> begin
    assert log[a] = acked "a quorum lacks a committed write";
    if acked < 4 then acked := acked + 1; end;
    log[a] := acked; log[b] := acked; trusted[a] := true; trusted[b] := true;
  end;
end;

invariant "one loss leaves no quorum"
  has_come & FLAW != all_start_at_once
  -> exists a: Member do exists b: Member do a != b & runs[a] & runs[b] end end;

rule "time passes" begin idle := !idle; end;
