-- Which times are cuts, while the two ranks of a reader with checkpoints detach and close.
-- The run rewinds by itself. A read at t holds the put at t - LAG. The steps are left to together.m.

type Flaw: enum { none, cuts_strand, barred_cuts_return, any_earlier_time, waits_for_the_closed,
                  leaves_before_its_reads, one_restart_time, left_for_good, job_end_strands,
                  spares_any_closed };

const
  FLAW: none; STEPS: 4; LAG: 0; REWINDS: 2;
  KEEP: 2;        -- cuts
  LEAD: 3;        -- a put waits if it is so far past the reader's checkpoint
  SKIPS: false;   -- whether a rank may leave a checkpoint out
  STAYS: false;   -- whether rank 0 reads to the end
  JOB_END: 0;     -- the cut at which a job ends, if any. It began at 0

type
  Time: 0..STEPS;  Maybe: -1..STEPS;  Rank: 0..1;
  Times: array [Time] of boolean;
  Detaching: record is_asked, closed: boolean; last_read, undone_by: Maybe; end;

var
  -- The coordinator's records. Every time is due for a checkpoint.
  model_cuts, reader_cuts: Times;
  checkpoint: Time;                        -- the reader's last complete one
  detached: boolean;
  gone: array [Rank] of boolean;
  asked: array [Rank] of Detaching;
  undone_by: array [Rank] of Maybe;
  taken: array [Rank] of Times;            -- by its present life
  left_at: array [Rank] of Maybe;          -- its last checkpoint, if later ones did without it
  -- The ranks
  next: Time;                              -- the model's put
  clock: array [Rank] of Time;
  owes, reading, closed: array [Rank] of boolean;
  last_read: array [Rank] of Maybe;        -- of any life, unless a rewind has it made again
  files: array [Rank] of Times;
  rewinds: 0..REWINDS;
  done: boolean;

-- A detached reader could not begin there, and would have to.
function strands(t: Time): boolean; begin
  if !detached | reader_cuts[t] then return false; end;
  if t > checkpoint then return FLAW != cuts_strand
    & exists r: Rank do asked[r].is_asked & t <= asked[r].undone_by - LAG end;
  end;
  return FLAW != any_earlier_time & exists r: Rank do t <= undone_by[r]
    | (asked[r].is_asked & t <= asked[r].undone_by) end;
end;

function is_common(t: Time): boolean;
begin return t > 0 & model_cuts[t] & (detached | reader_cuts[t]) & !strands(t); end;

function is_cut(t: Time): boolean; var later: Time; begin
  later := 0;
  for u: Time do if u > t & is_common(u) then later := later + 1; end; end;
  return is_common(t) & later < KEEP;
end;

function last_cut(): Time; var found: Time; begin
  found := 0;
  for t: Time do if is_common(t) then found := t; end; end;
  return found;
end;

function least(a, b: Maybe): Maybe; begin return a < b ? a : b; end;

procedure add(var cuts: Times; time: Time); var kept: Times; begin
  for t: Time do kept[t] := t = time | (cuts[t] & (is_cut(t) | t > last_cut())); end;
  cuts := kept;
end;

procedure settle_detaches(); var cut: Time; kept: Times; begin
  cut := last_cut();
  if cut > checkpoint & FLAW != barred_cuts_return then
    for t: Time do kept[t] := model_cuts[t] & (t > cut | !strands(t)); end;
    model_cuts := kept;
  end;
  for r: Rank do if asked[r].is_asked then
    if cut > checkpoint then asked[r].undone_by := least(asked[r].undone_by, checkpoint); end;
    gone[r] := gone[r] | cut > checkpoint | asked[r].last_read < checkpoint;
    if gone[r] & asked[r].undone_by >= 0 then undone_by[r] := asked[r].undone_by; end;
  end; end;
  detached := detached | forall r: Rank do gone[r] | (asked[r].is_asked & asked[r].closed) end;
  for r: Rank do if gone[r] & cut > asked[r].undone_by then clear asked[r]; end; end;
end;

function is_excused(r: Rank; t: Time): boolean; begin
  return FLAW != waits_for_the_closed & (left_at[r] >= 0
    | (closed[r] & (last_read[r] < t | gone[r] | FLAW = leaves_before_its_reads)));
end;

function is_taken(t: Time): boolean; begin
  return t > checkpoint & exists r: Rank do taken[r][t] end
    & forall r: Rank do taken[r][t] | is_excused(r, t) end;
end;

-- A rank that would repeat no read is left behind two checkpoints on, or at the job's end. Any other
-- is left only if a put would wait for it before the run's end, or the job would make no progress.
procedure settle(); var is_needed, is_late: boolean; begin
  is_needed := (STEPS > checkpoint + LEAD & exists t: Time do t >= checkpoint + 2 & is_taken(t) end)
    | (checkpoint = 0 & is_taken(JOB_END));
  is_late := exists t: Time do (t >= checkpoint + 2 | t = JOB_END) & is_taken(t) end;
  for t: Time do
    if is_taken(t) & (is_needed | forall r: Rank do taken[r][t] | left_at[r] >= 0
      | (is_late & (gone[r] | FLAW = job_end_strands)) end)
    then
      for r: Rank do if !taken[r][t] & left_at[r] < 0 then
        left_at[r] := checkpoint;
        assert is_needed | gone[r] "a rank that need not be left loses no read";
      end; end;
      add(reader_cuts, t); checkpoint := t;
      settle_detaches(); settle_detaches();
    end;
  end;
  settle_detaches(); settle_detaches();    -- Cuts no longer wait for one that has become detached.
end;

startstate begin
  clear model_cuts; clear reader_cuts; clear gone; clear asked; clear undone_by; clear taken;
  clear left_at; clear clock; clear owes; clear closed; clear last_read; clear files;
  checkpoint := 0; detached := false; next := 0; rewinds := 0; done := false;
  for r: Rank do reading[r] := true; files[r][0] := true; end;
end;

rule "the model puts, and takes its checkpoint"
  next < STEPS & (next < checkpoint + LEAD | forall r: Rank do !reading[r] end) ==>
begin next := next + 1; add(model_cuts, next); settle(); end;

ruleset r: Rank do
  rule "a rank makes a step"
    !closed[r] & (!owes[r] | SKIPS) & clock[r] < STEPS & (!reading[r] | clock[r] < next + LAG) ==>
  begin
    if reading[r] then last_read[r] := clock[r]; end;
    clock[r] := clock[r] + 1; owes[r] := true;
  end;

  rule "it takes a checkpoint" !closed[r] & owes[r] ==>
  begin owes[r] := false; files[r][clock[r]] := true; taken[r][clock[r]] := true; settle(); end;

  -- A rank that comes back detached may also exit for that, which counts as its close.
  ruleset closes: boolean do
    rule "it detaches" !closed[r] & (reading[r] | closes) & !(STAYS & r = 0) ==> begin
      reading[r] := false; closed[r] := closes;
      if !detached & !gone[r] then
        asked[r].is_asked := true; asked[r].closed := closes;
        asked[r].last_read := last_read[r]; asked[r].undone_by := last_read[r];
      end;
      settle_detaches(); settle_detaches(); settle();
    end;
  end;
end;

-- A closed rank whose detach stands may be spared: its life goes on. Under mpirun, it starts again.
ruleset cut: Time; spares: boolean do
  rule "the run rewinds" rewinds < REWINDS & (is_cut(cut) | cut = 0) ==>
  var stands: boolean; restart: Maybe;
  begin
    rewinds := rewinds + 1; next := cut; clear taken; clear owes;
    stands := detached & forall r: Rank do
      cut > undone_by[r] & !(asked[r].is_asked & !gone[r] & cut <= checkpoint) end;
    detached := stands; checkpoint := least(checkpoint, cut);
    for t: Time do if t > cut then model_cuts[t] := false; reader_cuts[t] := false; end; end;
    for r: Rank do
      if cut <= undone_by[r] then gone[r] := false; undone_by[r] := -1; end;
      if cut <= left_at[r] & FLAW != left_for_good then left_at[r] := -1; end;
      if !stands then clear asked[r]; end;
      closed[r] := closed[r] & spares & (gone[r] | FLAW = spares_any_closed);
    end;
    for r: Rank do
      restart := least(checkpoint, last_cut());
      if left_at[r] >= 0 & FLAW != one_restart_time then restart := least(restart, left_at[r]); end;
      reading[r] := !detached & !gone[r]; clock[r] := restart;
      assert reading[r] | last_read[r] - LAG < cut "no rank keeps a read that is forgotten";
      assert !reading[r] | (restart = cut & left_at[r] < 0) "a rank that reads is at the cut";
      assert !(reading[r] & closed[r]) "a rank that reads starts again";
      assert detached | files[r][restart] "a rank has its restart file";
      if reading[r] then last_read[r] := cut - 1; end;
      for t: Time do if t > cut then files[r][t] := false; end; end;
    end;
  end;
end;

rule "the story is over" next = STEPS ==> begin done := !done; end;
