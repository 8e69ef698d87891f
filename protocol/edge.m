-- Two ranks of one inexact model, on two shards, and a reader of both. Steps are numbered from 1.
-- An attempt is what the ranks really belong to: one `mpirun`. The coordinator only counts launches.
-- A shard's state is what its log has ordered, so a failover changes none of it, and only repeats a report.

type Flaw: enum {
  none, no_edge, kept_withheld_instead, packets_at_once, mean_by_first_put, join_vouches, old_verdict,
  hold_forgotten, one_report, dead_survivor, survivor_unlisted, recall_is_no_launch, crash_finishes,
  half_joined, start_unheeded, finish_outlives_start
};

const
  FLAW: none; STEPS: 2; ATTEMPTS: 3; LAUNCHES: 2;
  MEAN: false;          -- whether a read holds all the steps up to its own
  ALONE: false;         -- whether one rank may restart while the other lives on
  POWER_CUTS: false;
  LAUNCHER: false;      -- whether a launcher that names its starts, such as mpirun, may restart the model

type
  Step: 1..STEPS;  Time: 1..STEPS + 1;  Rank: 0..1;  Attempt: 1..ATTEMPTS;  Launch: 0..LAUNCHES;
  Range: record first, stop: Time; end;                     -- empty unless first < stop
  Shard: record
    piece: array [Step] of 0..2;
    next, withheld_from: Time;
    unvouched: Range;
    launch: Launch;
    state: enum { open, finished, fenced };
  end;
  Report: record heard: boolean; owes: Range; edge: Time; end;

var
  shard, disk: array [Rank] of Shard;
  process: array [Rank] of enum { absent, claimed, running, raised, done };
  at: array [Rank] of Time;                                 -- the rank's next put
  given: array [Rank] of Launch;                            -- by its claim
  launch: Launch; launch_of: array [Rank] of Launch;        -- the coordinator's records
  has_lived, replaced: array [Rank] of boolean;
  is_new_start: boolean;                                    -- the ranks' start has another name than the launch's
  verdict: record known: boolean; owes: Range; end;
  report: array [Rank] of Report;                           -- in the coordinator's memory
  checkpoint: Time;
  taken: array [Rank] of array [Step] of boolean;           -- bundles that were pulled ahead, and packets
  attempt: Attempt;                                         -- the referee
  stands_by: array [Rank] of array [Step] of array [Attempt] of boolean;
  over: boolean;

function is_served(r: Rank; t: Step): boolean; begin
  if t >= shard[r].next then return false; end;
  if FLAW = kept_withheld_instead then
    return t < shard[r].unvouched.first | t >= shard[r].unvouched.stop;
  end;
  return (FLAW = mean_by_first_put ? 1 : t) < shard[r].withheld_from;
end;

procedure vouch(r: Rank; before: Time); begin
  if before > shard[r].unvouched.first then shard[r].unvouched.first := before; end;
  if shard[r].unvouched.first >= shard[r].unvouched.stop then clear shard[r].unvouched; end;
  for t: Step do if t < before & t < shard[r].next then stands_by[r][t][attempt] := true; end; end;
end;

procedure end_attempt(); begin
  attempt := attempt + 1;
  for r: Rank do process[r] := absent; at[r] := 1; given[r] := 0; end;
end;

procedure end_launch(); begin for r: Rank do launch_of[r] := launch; has_lived[r] := true; end; end;

startstate begin
  clear shard; clear process; clear at; clear given; clear launch_of; clear has_lived; clear replaced;
  clear report; clear taken; clear stands_by; clear verdict;
  for r: Rank do shard[r].withheld_from := STEPS + 1; end;
  disk := shard; launch := 0; verdict.known := true; checkpoint := 1; attempt := 1; over := false;
  is_new_start := false;
end;

ruleset r: Rank do
  rule "a rank claims a life"
    process[r] = absent & (launch < LAUNCHES | (!is_new_start & (!has_lived[r] | launch_of[r] != launch)))
  ==> begin
    if is_new_start | (has_lived[r] & launch_of[r] = launch) then
      if is_new_start & FLAW != finish_outlives_start then for o: Rank do replaced[o] := true; end; end;
      is_new_start := false;
      launch := launch + 1; clear report;
      if FLAW != old_verdict then clear verdict; end;
    end;
    launch_of[r] := launch; given[r] := launch; has_lived[r] := true; process[r] := claimed;
  end;

  rule "a rank joins" process[r] = claimed ==> begin
    alias s: shard[r] do
      if given[r] > 0 & FLAW != no_edge & (s.next < s.withheld_from | FLAW = hold_forgotten) then
        s.withheld_from := s.next;
      end;
      s.launch := given[r]; s.state := open; s.unvouched.first := 1; s.unvouched.stop := s.next;
    end;
    process[r] := running; replaced[r] := false; at[r] := checkpoint; vouch(r, checkpoint);
    if FLAW = join_vouches then clear shard[r].unvouched; end;
  end;

  ruleset bits: 1..2 do
    rule "a rank puts" process[r] = running & at[r] <= STEPS ==> var t: Step; begin
      t := at[r];
      if t < shard[r].next & shard[r].piece[t] != bits then process[r] := raised; return; end;
      if t = shard[r].next then
        shard[r].piece[t] := bits; shard[r].next := t + 1;
        if FLAW = packets_at_once then taken[r][t] := true; end;
      end;
      at[r] := t + 1; vouch(r, t + 1);
    end;
  end;

  rule "a rank goes on at next_time" (process[r] = running | process[r] = raised) & at[r] < shard[r].next
  ==> begin process[r] := running; at[r] := shard[r].next; vouch(r, at[r]); end;

  rule "a rank closes in good order" process[r] = running & at[r] > STEPS
  ==> begin process[r] := done; shard[r].state := finished; end;

  rule "a rank closes on its error" process[r] = raised ==> begin
    process[r] := done; shard[r].state := fenced;
    if FLAW = crash_finishes then clear shard[r].unvouched; end;
  end;

  rule "a rank says that it has lived to see this launch"
    (process[r] = running | (FLAW = dead_survivor & process[r] = absent)) & shard[r].launch < launch
  ==> begin shard[r].launch := launch; end;

  rule "a shard reports" process[r] != claimed ==> begin
    alias s: shard[r]; said: report[r] do
      if s.launch = launch & !replaced[r] then
        said.owes := s.unvouched; said.edge := s.withheld_from;
        if FLAW != survivor_unlisted then launch_of[r] := launch; end;
      elsif s.state != open then
        said.owes := s.unvouched; said.edge := s.next < s.withheld_from ? s.next : s.withheld_from;
        if s.state = fenced | replaced[r] then said.owes.first := checkpoint; said.owes.stop := s.next; end;
      else return;
      end;
      said.heard := true;
    end;
  end;

  rule "far orders the verdict into the log" verdict.known & shard[r].withheld_from <= STEPS ==> begin
    alias from: shard[r].withheld_from do
      if verdict.owes.first >= verdict.owes.stop | from >= verdict.owes.stop then from := STEPS + 1;
      elsif from < verdict.owes.first then from := verdict.owes.first;
      end;
    end;
  end;

  ruleset t: Step do
    rule "a piece goes to the reader" is_served(r, t) & !taken[r][t] ==> begin taken[r][t] := true; end;
  end;

  rule "a shard is synced" POWER_CUTS ==> begin disk[r] := shard[r]; end;

  rule "one rank crashes" ALONE & process[r] = running ==> begin process[r] := absent; end;
end;

rule "the coordinator records what is still owed"
  report[0].heard & (report[1].heard | FLAW = one_report)
==> var edge: Time; begin
  edge := report[0].edge < report[1].edge ? report[0].edge : report[1].edge;
  verdict.known := true; verdict.owes.first := STEPS + 1; verdict.owes.stop := 1;
  for r: Rank do alias owes: report[r].owes do
    if owes.first < owes.stop & edge < owes.stop then
      if owes.first < verdict.owes.first then verdict.owes.first := owes.first; end;
      if owes.stop > verdict.owes.stop then verdict.owes.stop := owes.stop; end;
    end;
  end; end;
  if verdict.owes.first < edge then verdict.owes.first := edge; end;
  if verdict.owes.first >= verdict.owes.stop then clear verdict.owes; end;
end;

rule "there is a new coordinator" true ==> begin clear report; end;

rule "a checkpoint is complete"
  checkpoint <= STEPS & forall r: Rank do process[r] = running & at[r] > checkpoint end
==> begin checkpoint := checkpoint + 1; if POWER_CUTS then disk := shard; end; end;

rule "a supervisor restarts the model" attempt < ATTEMPTS ==> begin
  end_attempt();
  if FLAW != recall_is_no_launch then end_launch(); end;
  for r: Rank do replaced[r] := true; end;
end;

rule "the model is killed, and its launcher is run again" LAUNCHER & attempt < ATTEMPTS
==> begin end_attempt(); is_new_start := FLAW != start_unheeded; end;

-- With no launcher, nothing tells a rank that had yet to join, or had finished, from one of the attempt that goes on.
rule "the model is killed, and started by hand"
  !LAUNCHER & attempt < ATTEMPTS & forall r: Rank do
    shard[r].state != finished & (
      FLAW = half_joined
      | (process[r] != absent & process[r] != claimed & shard[r].launch = launch
         & (launch_of[r] = launch | (FLAW = survivor_unlisted & report[r].heard))))
  end
==> begin end_attempt(); end;

rule "the power fails" POWER_CUTS & attempt < ATTEMPTS ==> begin
  end_attempt(); end_launch(); shard := disk; clear taken; clear report;
  for r: Rank do
    shard[r].state := fenced;
    for t: Step do if t >= shard[r].next then clear stands_by[r][t]; end; end;
  end;
end;

rule "the run is over"
  exists r: Rank do process[r] = absent | shard[r].state = fenced end
  | forall r: Rank do process[r] = done & taken[r][STEPS] end
==> begin over := !over; end;

invariant "a read mixes two attempts"
  forall t: Step do
    taken[0][t] & taken[1][t] -> exists a: Attempt do
      forall r: Rank do forall u: Step do (u = t | (MEAN & u < t)) -> stands_by[r][u][a] end end
    end
  end;
