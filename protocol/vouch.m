-- Two models of two ranks each, which feed each other, crash together once, and replay to the same bits.
-- Nobody may wait for ever for a rank to vouch. edge.m checks how the shards learn who has.
-- Rank r reads only the other model's rank r. In each step, from 1, a rank makes one put and one get.
-- `kept_withheld_too` withholds from step 1 on, as if a third rank of each model had put nothing.

type Flaw: enum { none, kept_withheld_too, gets_never_vouch, next_time_unheeded, repeat_vouches };

const
  FLAW: none; STEPS: 2; LAG: 0;
  CHECKPOINTS: true;    -- or else each rank goes on from its own record, which may be from before its last get
  DETACHES: false;      -- whether the first rank may give up its gets

type Time: 1..STEPS + 1;  Model: 0..1;  Rank: 0..1;

var
  ranks: array [Model] of array [Rank] of record
    puts_first: boolean;
    to_put, to_get: Time;                 -- this life's next
    next, kept: Time;                 -- the shard's first missing put: now, and when this life joined
    vouched: Time;
    got: Time;                        -- earlier lives have made the gets before this
    skips, detached: boolean;         -- `skips`: it has asked next_time(output), and replays nothing
  end;
  has_crashed, over: boolean;

function is_served(m: Model; r: Rank; t: Time): boolean; begin
  if t >= ranks[m][r].next then return false; end;
  if !has_crashed then return true; end;
  if t < ranks[m][r].kept & FLAW != kept_withheld_too then return true; end;
  return forall o: Rank do t < ranks[m][o].vouched | ranks[m][o].vouched >= ranks[m][o].kept end;
end;

function is_to_put(m: Model; r: Rank): boolean; begin
  alias own: ranks[m][r] do
    return own.to_put <= STEPS & (own.detached | own.to_put < own.to_get | (own.to_put = own.to_get & own.puts_first));
  end;
end;

-- Every order of calls that would run without a crash.
ruleset a: boolean; b: boolean; c: boolean; d: boolean do
  startstate begin
    clear ranks; has_crashed := false; over := false;
    ranks[0][0].puts_first := a; ranks[0][1].puts_first := b;
    ranks[1][0].puts_first := c | (!a & LAG = 0); ranks[1][1].puts_first := d | (!b & LAG = 0);
  end;
end;

ruleset m: Model; r: Rank do alias own: ranks[m][r] do
  rule "a rank puts" is_to_put(m, r) ==> begin
    assert own.to_put >= own.kept | own.to_put >= own.vouched "a put is vouched for before its replay";
    own.to_put := own.to_put + 1;
    if own.vouched < own.to_put then own.vouched := own.to_put; end;
    if own.to_put > own.next then own.next := own.to_put; end;
  end;

  rule "a rank begins a get" !is_to_put(m, r) & !own.detached & own.to_get <= STEPS ==> begin
    if (own.skips & FLAW != next_time_unheeded)
      | (!CHECKPOINTS & FLAW != gets_never_vouch & (own.to_get >= own.got | FLAW = repeat_vouches))
    then
      -- A repeated get vouches only up to the first put after it.
      if own.to_get >= own.got | own.to_get >= STEPS then own.vouched := STEPS + 1;
      elsif own.vouched < own.to_get + 2 then own.vouched := own.to_get + 2;
      end;
    end;
    if own.to_get <= LAG | is_served(1 - m, r, own.to_get - LAG) then own.to_get := own.to_get + 1; end;
  end;

  rule "a rank detaches" DETACHES & m = 0 & r = 0 & !own.detached ==> begin own.detached := true; end;

  rule "a rank closes" own.to_put > STEPS & (own.detached | own.to_get > STEPS)
  ==> begin own.vouched := STEPS + 1; end;
end; end;

-- With checkpoints, `first` and `second` say which models skip their replay. Without, which ranks go back to their last get.
ruleset first: boolean; second: boolean do
  rule "both models crash" !has_crashed ==> begin
    has_crashed := true;
    for m: Model do for r: Rank do alias own: ranks[m][r] do
      own.kept := own.next; own.vouched := 1; own.got := own.to_get;
      if CHECKPOINTS then
        own.skips := m = 0 ? first : second;
        own.to_put := own.skips ? own.next : 1; own.to_get := 1;
      elsif (r = 0 ? first : second) & own.to_get > 1 then
        own.to_get := own.to_get - 1;
        if own.to_put > own.to_get then own.to_put := own.to_get + (own.puts_first ? 1 : 0); end;
      end;
    end; end; end;
  end;
end;

rule "the run is over"
  forall m: Model do forall r: Rank do
    ranks[m][r].to_put > STEPS & (ranks[m][r].detached | ranks[m][r].to_get > STEPS)
  end end
==> begin over := !over; end;
