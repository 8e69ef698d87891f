-- Rule 36: a holder writes its state into its log of puts, without a sync, so that older records may be written over.
-- One producer rank, its two holders with their kernels, and one machine's crash that ends the job.
-- put_logs.m has the failed writes, the moves and the later jobs.

type
  Flaw: enum {
    none, reused_when_asked, reused_by_own_base, piece_reused, piece_left_out, base_unchecked, base_unoffered,
    base_preferred, commits_untaken };

const FLAW: none; STEPS: 2; ENTRIES: 2;

type
  Step: 1..STEPS;  Time: 1..STEPS + 1;  Index: 0..ENTRIES;
  Holder: 0..1;                                          -- near, and far
  State: record floor, next: Time; index: Index; end;    -- It needs the pieces from floor to next. The others are released or folded.
  Log: record has: array [Step] of boolean; base: State; end;

var
  memory, synced: array [Holder] of State;               -- A synced state has its pieces with it.
  cached: array [Holder] of Log;
  written: array [Holder] of boolean;                    -- the put under way
  committed: Time;                                       -- in the rank's segment, which near reads in its own time
  request: record covers: Time; index: Index; end;
  covered: array [Holder] of Time;                       -- by the request that each holder has last met
  is_over, done: boolean;

function has_piece(h: Holder; log: Log; t: Step): boolean; begin
  return log.has[t] | (synced[h].floor <= t & t < synced[h].next);
end;

function is_whole(h: Holder; log: Log): boolean; begin
  return forall t: Step do t < log.base.floor | t >= log.base.next | has_piece(h, log, t) end;
end;

startstate begin
  clear memory; clear synced; clear cached; clear written; clear committed; clear request; clear covered;
  is_over := false; done := false;
end;

rule "far stores a put" !is_over & memory[1].next = committed & committed <= STEPS
==> begin memory[1].next := committed + 1; end;

rule "the put returns" !is_over & written[0] & written[1] ==> begin committed := committed + 1; clear written; end;

rule "near takes the commits in" !is_over ==> begin memory[0].next := committed; end;

rule "far orders a rank's entry" !is_over & memory[1].index < ENTRIES ==> begin memory[1].index := memory[1].index + 1; end;

rule "near asks for bases, and far orders that" !is_over & memory[1].index < ENTRIES & memory[0].index >= request.index
==> begin
  memory[1].index := memory[1].index + 1; request.index := memory[1].index;
  request.covers := FLAW = commits_untaken ? committed : memory[0].next;
  if FLAW = reused_when_asked then for h: Holder do covered[h] := request.covers; end; end;
end;

rule "near follows the log" !is_over & memory[0].index < memory[1].index ==> begin memory[0].index := memory[0].index + 1; end;

ruleset h: Holder do
  rule "a holder writes the put" !is_over & memory[1].next > committed & !written[h] & (h = 1 | written[1])
  ==> begin cached[h].has[committed] := true; written[h] := true; end;

  rule "it releases or folds a piece" !is_over & memory[h].floor < memory[h].next
  ==> begin memory[h].floor := memory[h].floor + 1; end;

  rule "it syncs its state" !is_over ==> begin
    synced[h] := memory[h];
    if memory[h].index >= request.index then covered[h] := request.covers; end;
  end;

  rule "it writes a base, after the pieces that its files lack" !is_over & request.index > 0 & memory[h].index = request.index
  ==> begin
    cached[h].base := memory[h];
    for t: Step do
      if t >= memory[h].floor & t < memory[h].next & !has_piece(h, cached[h], t) & FLAW != piece_left_out
      then cached[h].has[t] := true; end;
    end;
    covered[h] := FLAW = reused_by_own_base ? memory[h].next : request.covers;
  end;

  ruleset t: Step do
    rule "a record is written over" !is_over & t < covered[h]
      & (t < cached[h].base.floor | cached[h].base.index <= synced[h].index | FLAW = piece_reused
        | (synced[h].floor <= t & t < synced[h].next))
    ==> begin cached[h].has[t] := false; end;
  end;

  -- The crashed kernel has written back its base or not, and any range of the pieces, spent ones too.
  ruleset source: Holder; has_base: boolean; first: Time; stop: Time do
    rule "one machine crashes, and the next job takes the newest whole state"
      !is_over & synced[source].index >= synced[1 - source].index
    ==> var s: State; final: Index; on_disk: array [Holder] of Log; begin
      on_disk := cached;
      for t: Step do on_disk[h].has[t] := first <= t & t < stop & t < memory[1].next; end;
      if !has_base then clear on_disk[h].base; end;
      s := synced[source]; final := synced[1 - source].index;
      for g: Holder do
        if (on_disk[g].base.index > s.index | (FLAW = base_preferred & on_disk[g].base.index > 0))
          & (is_whole(g, on_disk[g]) | FLAW = base_unchecked) & (g = source | FLAW != base_unoffered)
        then
          assert is_whole(g, on_disk[g]) "a state lacks a piece";
          s := on_disk[g].base;
        end;
      end;
      assert s.index >= final "an acknowledged entry is lost";
      while s.next <= STEPS & (on_disk[0].has[s.next] | on_disk[1].has[s.next]) do s.next := s.next + 1; end;
      assert s.next >= committed "an acknowledged put is lost";
      clear memory; clear synced; clear cached; clear written; clear committed; clear request; clear covered;
      is_over := true;
    end;
  end;
end;

rule "the run is over" is_over ==> begin done := !done; end;
