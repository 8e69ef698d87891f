-- Which seeds' disks may meet in one etcd cluster, when some folders are copies of a run's.
-- Raft overwrites the disk that lags, so disks of two runs must never exchange its traffic.
-- Every disk is taken to have a log of one history, as a copy does.

type Flaw: enum { none, by_history, copy_names_nothing, copy_names_itself, copy_joins_any };

const FLAW: none;

type
  Seed: 0..2;
  Run: enum { original, copy, other_copy };
  Disk: record run: Run; stamped: boolean; end;   -- a copy is stamped when its first job admits it

var
  disk: array [Seed] of Disk;
  odd: Seed;                       -- the seed whose folder may be another run's
  present: array [Seed] of boolean;
  meant: Run;                      -- the run of the other two
  served, done: boolean;

-- `is_stranger`: an unstarted copy names the run that it was copied from.
function strangers(a, b: Seed): boolean; begin
  if FLAW = by_history then return false; end;
  if disk[a].stamped & disk[b].stamped then return disk[a].run != disk[b].run; end;
  if FLAW = copy_names_itself then return disk[a].stamped != disk[b].stamped; end;
  return FLAW != copy_names_nothing & (disk[a].run = original | disk[b].run = original);
end;

function unstarted(): 0..3; var count: 0..3; begin
  count := 0;
  for s: Seed do if present[s] & !disk[s].stamped then count := count + 1; end; end;
  return count;
end;

-- `fellows`: two unstarted copies have a quorum, and do without a third that is stamped.
function fellows(a, b: Seed): boolean; begin
  return a != b & present[a] & present[b] & !strangers(a, b)
    & (unstarted() < 2 | disk[a].stamped = disk[b].stamped | FLAW = copy_joins_any);
end;

ruleset wrong: Seed; most: Run; stray: Run; started: boolean; stray_started: boolean do
  startstate begin
    for s: Seed do
      disk[s].run := s = wrong ? stray : most;
      disk[s].stamped := disk[s].run = original | (s = wrong ? stray_started : started);
      present[s] := false;
    end;
    if stray = most & stray_started then   -- No seed is stamped unless a quorum was.
      for s: Seed do disk[s].stamped := true; end;
    end;
    odd := wrong; meant := most; served := false; done := false;
  end;
end;

ruleset s: Seed do
  rule "a seed starts" !present[s] ==> begin present[s] := true; end;
end;

function all_present(): boolean; begin return forall s: Seed do present[s] end; end;

-- Nothing tells an unstarted copy from another copy of the same original that is alone with it.
function cannot_be_told(a, b: Seed): boolean; begin
  return disk[a].run != original & disk[b].run != original
    & ((!disk[a].stamped & !disk[b].stamped) | unstarted() = 1);
end;

ruleset a: Seed; b: Seed do
  rule "two seeds exchange raft's traffic" fellows(a, b) ==> begin
    assert disk[a].run = disk[b].run | cannot_be_told(a, b) "one run's records overwrite another's";
    served := true;
  end;
end;

invariant "a seed that missed a copy's first job is no stranger to it"
  forall a: Seed do forall b: Seed do
    (a != b & present[a] & present[b] & disk[a].run = disk[b].run & unstarted() < 2) -> fellows(a, b)
  end end;

rule "the run is served" served & all_present() ==> begin done := !done; end;
