-- An input whose stored weights are not today's. Two consumer shards, of one rank each, agree on the
-- first read that today's serve. Those need a producer rank that the stored ones do not.
-- Each part of a merge reports by itself, so the two may also be two parts at one shard.

type Flaw: enum {
  none, choose_alone, first_report, by_cursor, cells_unheeded, subscribe_late, choose_each_job,
  stale_report, unplanned_unheard, rewind_unheeded, counts_new_puts
};

const
  FLAW: none; READS: 3; JOBS: 2; HALF_PLANNED: false;
  OPEN: READS + 1; REFUSED: READS + 2;

type
  Shard: 0..1; Read: 0..READS - 1; Place: 0..READS;
  Weights: enum { unmade, stored, todays };

var
  got: array [Read] of Weights;    -- by any rank, in this history
  cursor, reached: array [Shard] of Place;
  said: array [Shard] of 0..OPEN;  -- the reports, which the coordinator has only in memory
  known: array [Shard] of 0..OPEN; -- the changeover, as each near holder has it
  agreed: 0..REFUSED;              -- in the coordinator's store
  floor: Place;                    -- the first read that the further producer rank keeps
  unput, inherited: Place;           -- the first unput read: now, and as the earlier release left it
  needed: Place;                   -- only the reads before it have a reason for the stored weights
  jobs: 0..JOBS; idle: boolean;

function most(a, b: Place): Place; begin return a > b ? a : b; end;
function least(a, b: Place): Place; begin return a < b ? a : b; end;
function planned(s: Shard): boolean; begin return !(HALF_PLANNED & s = 1); end;

procedure next_job(); begin
  jobs := jobs - 1;
  for s: Shard do
    reached[s] := most(reached[s], cursor[s]); known[s] := OPEN;
    if FLAW != stale_report then said[s] := OPEN; end;
  end;
  if agreed = REFUSED | FLAW = choose_each_job then agreed := OPEN; end;
end;

ruleset a: Place; b: Place; kept: Place; forgotten: Place do
  startstate begin
    cursor[0] := a; cursor[1] := HALF_PLANNED ? 0 : b;
    for s: Shard do reached[s] := cursor[s]; said[s] := OPEN; known[s] := OPEN; end;
    for t: Read do got[t] := t < most(a, cursor[1]) ? stored : unmade; end;
    unput := forgotten; inherited := forgotten; -- after a power cut, any of those may have been read
    floor := kept; needed := most(most(kept, forgotten), most(a, cursor[1]));
    agreed := OPEN; jobs := JOBS; idle := false;
  end;
end;

ruleset s: Shard do
  rule "a shard reports" said[s] = OPEN & agreed = OPEN ==> begin
    said[s] := most(FLAW = by_cursor ? cursor[s] : reached[s], FLAW = cells_unheeded ? 0 : floor);
    said[s] := most(said[s], FLAW = counts_new_puts ? unput : inherited);
    if FLAW = choose_alone then known[s] := said[s]; end;
    if FLAW = unplanned_unheard & !planned(s) then known[s] := 0; end;
  end;

  rule "a shard learns the changeover" known[s] = OPEN & agreed < OPEN ==> begin known[s] := agreed; end;
  rule "a shard fails over" known[s] != OPEN ==> begin known[s] := OPEN; end;
  rule "a new life goes back" cursor[s] > 0 ==> begin cursor[s] := cursor[s] - 1; end;

  rule "a rank reads" known[s] != OPEN & cursor[s] < READS ==> var t: Read; w: Weights; begin
    t := cursor[s]; w := t < known[s] & planned(s) ? stored : todays;
    assert got[t] = unmade | got[t] = w "a read has two versions";
    assert w = stored | t >= floor "a saved read is lost";
    assert w = todays | t < needed "old weights serve a new read";
    got[t] := w; cursor[s] := t + 1;
  end;
end;

rule "the coordinator decides"
  agreed = OPEN & said[0] != OPEN & (said[1] != OPEN | FLAW = first_report) ==>
begin
  agreed := said[1] = OPEN ? said[0] : most(said[0], said[1]);
  if !planned(1) & cursor[1] < agreed then agreed := REFUSED; end;
end;

rule "the coordinator fails over" true ==> begin for s: Shard do said[s] := OPEN; end; end;

-- Until a shard subscribes, its producers hold everything. It then subscribes for both plans.
rule "the further producer rank lets a read go"
  FLAW = subscribe_late & floor < READS
  & forall s: Shard do known[s] != OPEN & cursor[s] < known[s] end ==>
begin floor := floor + 1; end;

rule "the producers put" unput < READS ==> begin unput := unput + 1; end;

rule "the next job begins" jobs > 0 ==> begin next_job(); end;

ruleset cut: Read do
  rule "the run is rewound" jobs > 0 ==> begin
    next_job();
    for s: Shard do cursor[s] := least(cursor[s], cut); reached[s] := least(reached[s], cut); end;
    for t: Read do if t >= cut then got[t] := unmade; end; end;
    floor := least(floor, cut); needed := least(needed, cut);
    unput := least(unput, cut); inherited := least(inherited, cut);
    if agreed < OPEN & FLAW != rewind_unheeded then agreed := least(agreed, cut); end;
  end;
end;

rule "the gets are refused" agreed = REFUSED ==> begin idle := !idle; end;
