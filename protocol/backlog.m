-- A shard moves, and takes puts while its newcomer still copies the backlog. Nothing is released.
-- A move is one step here, and put.m has its parts. It may come at any time, as a suspicion may.
-- With TOTALS, a step stands for a finished total. Each holder makes those at its own pace.
-- A cut is a checkpoint of every model, so one checkpoint stands for both.

type Flaw: enum { none, partial_source, lender_lets_go, last_lender_only, last_put_behind,
                  early_checkpoint, settle_unwritten, down_counts_partial, trust_partial_disk,
                  unfolded_behind };

const FLAW: none; BROKERS: 4; STEPS: 2; MOVES: 3; DEATHS: 2; TOTALS: false;

type
  Step: 0..STEPS - 1;
  Time: 0..STEPS;
  Broker: 0..BROKERS - 1;
  Copy: record names: Time; has: array [Step] of boolean; end;

var
  memory, disk: array [Broker] of Copy;
  role: array [Broker] of enum { idle, whole, partial, lender };
  dead: array [Broker] of boolean;
  shared: array [Broker] of Time;  -- the totals that it knows not to be its alone
  saved, checkpoint: Time;
  moves: 0..MOVES;
  deaths: 0..DEATHS;
  done: boolean;

function holds(b: Broker): boolean; begin return role[b] = whole | role[b] = partial; end;
function serves(): boolean; begin return forall b: Broker do !(holds(b) & dead[b]) end; end;
function settled(): boolean; begin return forall b: Broker do role[b] != partial end; end;
function lent(): boolean; begin return forall b: Broker do !(role[b] = lender & dead[b]) end; end;

function reaches(c: Copy; t: Time): boolean;
begin return forall s: Step do s >= t | c.has[s] end; end;

function on_two_disks(t: Time): boolean; begin
  return exists a: Broker do exists b: Broker do
    a != b & reaches(disk[a], t) & reaches(disk[b], t) end end;
end;

function may_be_source(b: Broker): boolean; begin
  return !dead[b] & (role[b] = whole | (role[b] = partial & (lent() | FLAW = partial_source)));
end;

procedure let_go(b: Broker); begin
  role[b] := idle;
  if !dead[b] then clear memory[b]; clear disk[b]; end;
end;

startstate begin
  clear memory; clear disk; clear role; clear dead; clear shared;
  role[0] := whole; role[1] := whole;
  saved := 0; checkpoint := 0; moves := 0; deaths := 0; done := false;
end;

ruleset b: Broker do
  rule "a holder gets the next put" !TOTALS & serves() & holds(b) & saved < STEPS ==> begin
    memory[b].names := saved + 1; memory[b].has[saved] := true;
    if forall h: Broker do !holds(h) | memory[h].names > saved end then saved := saved + 1; end;
  end;

  rule "it folds the next total" TOTALS & serves() & holds(b) & memory[b].names < STEPS ==> begin
    memory[b].has[memory[b].names] := true; memory[b].names := memory[b].names + 1;
    if forall h: Broker do !holds(h) | memory[h].names > saved end then saved := saved + 1; end;
  end;

  rule "it hears how far its partner has folded" TOTALS & serves() & holds(b) ==>
  begin shared[b] := FLAW = unfolded_behind ? memory[b].names : saved; end;

  rule "it writes its disk" holds(b) & !dead[b] ==> begin disk[b] := memory[b]; end;

  rule "a broker dies" role[b] != idle & !dead[b] & deaths < DEATHS ==>
  begin dead[b] := true; clear memory[b]; deaths := deaths + 1; end;

  ruleset s: Step do
    rule "the newcomer copies a step" serves() & role[b] = partial & s < memory[b].names ==>
    begin memory[b].has[s] := true; end;
  end;

  ruleset other: Broker do
    rule "the shard moves" may_be_source(b) & other != b & !dead[other] & moves < MOVES ==> begin
      moves := moves + 1; saved := memory[b].names; memory[other].names := saved;
      for s: Step do
        if s >= saved then memory[other].has[s] := false;
        elsif role[b] = partial then
          memory[other].has[s] := exists h: Broker do role[h] != idle & memory[h].has[s] end;
        elsif TOTALS ? s >= shared[b] : s = saved - 1 & FLAW != last_put_behind then
          memory[other].has[s] := true;
        end;
      end;
      clear shared;
      if TOTALS then shared[b] := saved; shared[other] := saved; end;
      for h: Broker do
        if h != b & h != other then
          if role[h] = lender & FLAW = last_lender_only then role[h] := idle;
          elsif holds(h) & FLAW = lender_lets_go then let_go(h);
          elsif holds(h) then role[h] := lender;
          end;
        end;
      end;
      role[other] := role[b] = whole ? partial : whole;
    end;
  end;

  rule "after a power cut, the shard starts from this disk"
    holds(b) & disk[b].names >= checkpoint
    & (reaches(disk[b], disk[b].names) | FLAW = trust_partial_disk) ==>
  begin assert reaches(disk[b], checkpoint) "a step before the checkpoint is lost"; end;
end;

rule "both holders have all, and the lenders let go"
  serves() & !settled() & forall b: Broker do
    !holds(b) | (reaches(memory[b], saved) & (disk[b] = memory[b] | FLAW = settle_unwritten)) end ==>
begin
  for b: Broker do
    if role[b] = lender then let_go(b); elsif holds(b) then role[b] := whole; end;
  end;
end;

rule "a checkpoint" serves() & (settled() | FLAW = early_checkpoint) ==> begin
  for b: Broker do if holds(b) then disk[b] := memory[b]; end; end;
  checkpoint := saved;
end;

rule "down succeeds" serves() & (settled() | FLAW = down_counts_partial) ==> begin
  for b: Broker do if holds(b) then disk[b] := memory[b]; end; end;
  assert on_two_disks(saved) "down leaves every put on two disks";
end;

rule "the story is over" moves = MOVES | deaths > 1 ==> begin done := !done; end;

invariant "no saved step is lost"
  forall b: Broker do role[b] != whole | dead[b] | reaches(memory[b], saved) end;

invariant "a checkpoint is on two disks" on_two_disks(checkpoint);

invariant "one death leaves a source" deaths > 1 | exists b: Broker do may_be_source(b) end;
