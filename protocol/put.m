-- One output of one rank, its shard's two holders, a third broker and the coordinator.
-- README.md has the rules, and check.py sets the constants. The language is Murphi.
--
-- Any enabled rule may fire next, which covers every pause and delay. A rank that is killed
-- takes no further step; one that is a zombie does. A lost machine is a crash and a new life.
-- A life has one segment here: it commits nothing between attaching anew and near's answer.

type Flaw: enum {
  none, overwrite, direct_repeat, no_life_fence, show_slot, show_at_far, check_then_store,
  no_socket_check, no_close, no_seal_drain, reopen, no_far_seal, merge, no_drain, no_catch_up,
  no_pin, abandon_quietly, pin_for_new_life, no_attach_drain, close_any_word,
  guest_by_far, guest_by_near, attach_at_once, hedge,
  seal_only_revokes, seal_keeps_grant, attach_only_revokes, attach_keeps_grant };

const
  FLAW: none;
  STEPS: 2; LIVES: 2; CRASHES: 0; SUSPICIONS: 0; RETRIES: 0;
  MEAN: false;           -- each holder folds at its own pace, and drops what it has folded
  GUEST: false;          -- a guest attaches
  CLOSES: false;         -- an earlier life may close
  SEEN_IS_SAVED: true;   -- what a consumer has seen must survive, and not only never differ
  HOME: 0;               -- the broker beside the rank
  NOTHING: 0; SEEN: 1; PIECE: 2; FOLDED: 3;   -- how much there is of a step

type
  Step: 1..STEPS;  Time: 0..STEPS + 1;  Life: 1..LIVES;  Name: 0..2;
  Copy: record bits: 0..2; form: NOTHING..FOLDED; end;
  Steps: array [Step] of Copy;
  Item: record step: Time; bits: 0..2; end;
  State: record steps: Steps; life: 0..LIVES; guest_from: Time; end;
  Placement: record epoch: 0..1 + CRASHES + SUSPICIONS; far, near, source: Name; active: boolean; end;
  Kind: enum {EMPTY, JOIN, WRITE, CLOSE, COUPLINGS};
  Entry: record kind: Kind; caller: 0..LIVES; item: Item; end;
  Broker: record
    up, ready: boolean;
    view: Placement;                -- the last that it has heard
    state: State;
    attached: 0..LIVES;             -- the latest life that has attached here
    pinned: Item;                   -- at far: the last piece that it answered directly
    granted: 0..LIVES; granted_step: Time;   -- at far: the put that a native thread may answer
    landed: Item;                   -- one that it has answered, and Python has yet to take in
    log: array [0..1] of Entry;     -- at near: entries on their way from far
  end;
  Rank: record
    phase: enum {GONE, ATTACHING, JOINING, IDLE, ANSWERED, CHECKED, WAITING};
    view: Placement;
    far_heard, near_heard: boolean; -- of the attachment that it is making
    call: Item;                     -- the put in hand, and what its slot holds
    saved: Time;                    -- its last put that returned
    free_from: Time;                -- it was told that nobody has written from this step on
  end;
  Segment: record open, mapped: boolean; committed: Steps; end;   -- `open` is in the word

var
  placement: Placement;                  -- the coordinator's record
  complete: array [Name] of boolean;     -- the holders of the last active epoch
  broker: array [Name] of Broker;
  rank: array [Life] of Rank;
  segment: array [Life] of Segment;
  lives: Life; crashes: 0..CRASHES; suspicions: 0..SUSPICIONS; retries: 0..RETRIES;
  calm, finished: boolean;
  promised: Steps; guest_told: Time;     -- the referee's notes: what was acknowledged or seen,
  begun, guest_due: Time;                -- the last put begun, and the first after `attach` returned

function holds(p: Placement; b: Name): boolean; begin return p.far = b | p.near = b; end;
function serves(b: Name): boolean; begin return broker[b].up & broker[b].view.active; end;
function is_near(b: Name): boolean; begin return serves(b) & broker[b].view.near = b; end;
function is_far(b: Name): boolean; begin   -- and has room to pass an entry on
  return serves(b) & broker[b].view.far = b & broker[broker[b].view.near].log[1].kind = EMPTY;
end;
function far_serves(p: Placement): boolean; begin
  return broker[p.far].view.epoch = p.epoch & is_far(p.far);
end;
function first_without(b: Name; form: 0..3): Time; begin
  for t: Step do if broker[b].state.steps[t].form < form then return t; end; end;
  return STEPS + 1;
end;

------------------------------------------------------------------------------- The referee

procedure promise(t: Step; bits: 0..2; form: 0..3); begin
  assert promised[t].form = NOTHING | promised[t].bits = bits "one name has two versions";
  promised[t].bits := bits;
  if promised[t].form < form then promised[t].form := form; end;
end;

-- Consumers see all that near has, at once, even if it has been replaced and does not know.
procedure show_all(b: Name); begin
  for t: Step do alias c: broker[b].state.steps[t] do
    if c.form >= PIECE then promise(t, c.bits, PIECE); end;
  end; end;
  if guest_told = 0 then guest_told := broker[b].state.guest_from; end;
end;

function has_all(b: Name): boolean; begin
  alias s: broker[b].state do
    return !broker[b].up | (forall t: Step do
      promised[t].form < PIECE
      | (s.steps[t].bits = promised[t].bits & s.steps[t].form >= PIECE)
      | (broker[b].landed.step = t & broker[b].landed.bits = promised[t].bits)
      | (b = HOME & exists l: Life do segment[l].committed[t] = promised[t] end)
    end & (guest_told = 0 | (s.guest_from > 0 & s.guest_from <= guest_told)));
  end;
end;

-- Flawed variants are spared this, so that their traces go on to real harm.
invariant "both holders have all that was promised"
  FLAW = none -> forall b: Name do complete[b] -> has_all(b) end;

invariant "a guest begins no later than the first put after its attach"
  guest_due = 0 | guest_told <= guest_due;

-------------------------------------------------------------------------------- Procedures

procedure keep(b: Name; t: Step; bits: 0..2); begin
  alias c: broker[b].state.steps[t] do
    if c.form = NOTHING then c.bits := bits; c.form := PIECE; end;
  end;
end;

procedure take_in(b: Name); begin alias far: broker[b] do
  if far.landed.step > 0 then keep(b, far.landed.step, far.landed.bits); far.pinned := far.landed; end;
  clear far.landed;
end; end;

procedure revoke(b: Name; only_revokes, keeps_grant: Flaw); begin
  if FLAW != keeps_grant then broker[b].granted := 0; broker[b].granted_step := 0; end;
  if FLAW != only_revokes then take_in(b); end;
end;

procedure drain(); begin
  for l: Life do
    for t: Step do
      if segment[l].committed[t].form = PIECE then keep(HOME, t, segment[l].committed[t].bits); end;
    end;
    clear segment[l].committed;
  end;
end;

procedure pass_on(b: Name; kind: Kind; caller: 0..LIVES; step: Time; bits: 0..2); begin
  alias near: broker[broker[b].view.near] do
    if near.up & near.view.epoch = broker[b].view.epoch then
      alias e: near.log[near.log[0].kind = EMPTY ? 0 : 1] do
        e.kind := kind; e.caller := caller; e.item.step := step; e.item.bits := bits;
      end;
    end;
  end;
end;

-- What the life has in the log will be answered with an old ticket, or to an old attachment.
procedure disown_entries(l: Life); begin
  for i: 0..1 do alias e: broker[rank[l].view.near].log[i] do
    if e.kind = WRITE & e.caller = l then e.caller := 0; end;
  end; end;
end;

procedure attach(l: Life); begin
  disown_entries(l);
  rank[l].phase := ATTACHING; rank[l].far_heard := false; rank[l].near_heard := false;
end;

-- The rank learns what stands. If that differs from its own, it goes on, as with keep-first.
procedure acknowledge(var r: Rank; bits: 0..2); begin
  assert bits = r.call.bits | r.call.step < r.free_from
    "a step that next_time called unwritten has other bytes";
  promise(r.call.step, bits, PIECE);
  r.saved := r.call.step; r.call.step := r.call.step + 1; r.phase := IDLE;
end;

startstate begin
  clear placement; clear complete; clear broker; clear rank; clear segment; clear promised;
  placement.epoch := 1; placement.near := HOME; placement.far := 1; placement.active := true;
  for b: Name do
    broker[b].up := true;
    if holds(placement, b) then broker[b].view := placement; complete[b] := true; end;
  end;
  rank[1].phase := ATTACHING; rank[1].call.bits := 1; rank[1].view := placement;
  lives := 1; crashes := CRASHES; suspicions := SUSPICIONS; retries := RETRIES;
  calm := false; finished := false; guest_told := 0; guest_due := 0; begun := 0;
end;

ruleset l: Life do alias r: rank[l]; far: broker[rank[l].view.far]; near: broker[rank[l].view.near] do

--------------------------------------------------------------------------------- Attaching

  rule "the rank hears of a new epoch"
    r.phase != GONE & placement.active & r.view.epoch < placement.epoch
  ==> begin attach(l); r.view := placement; end;

  rule "far hears the attachment" r.phase = ATTACHING & !r.far_heard & far_serves(r.view) ==> begin
    if l < far.attached | l < far.state.life then clear r; return; end;
    revoke(r.view.far, attach_only_revokes, attach_keeps_grant);
    assert r.saved < first_without(r.view.far, PIECE) "an acknowledged step is lost";
    if far.pinned.step > r.saved & FLAW != no_catch_up
       & !(FLAW = no_pin & far.state.steps[far.pinned.step].form = FOLDED)
       & !(FLAW = pin_for_new_life & l = far.attached)
    then pass_on(r.view.far, WRITE, 0, far.pinned.step, far.pinned.bits); end;
    clear far.pinned; far.attached := l; r.far_heard := true;
  end;

  rule "near hears the attachment"
    r.phase = ATTACHING & !r.near_heard & near.view.epoch = r.view.epoch & is_near(r.view.near)
  ==> begin
    if l < near.attached | l < near.state.life then clear r; return; end;
    if r.view.near = HOME then
      if FLAW != no_attach_drain then drain(); end;
      clear segment; segment[l].open := true; segment[l].mapped := true;
      show_all(HOME);
    end;
    assert r.saved < first_without(r.view.near, PIECE) "an acknowledged step is lost";
    near.attached := l; r.near_heard := true;
  end;

  rule "the rank is attached"
    r.phase = ATTACHING & r.far_heard & r.near_heard & (r.call.step > 0 | far_serves(r.view))
  ==> begin
    r.far_heard := false; r.near_heard := false;
    if r.call.step > 0 then r.phase := IDLE;
    elsif l < far.attached then clear r;
    else far.state.life := l; r.phase := JOINING; pass_on(r.view.far, JOIN, l, 0, 0);
    end;
  end;

  rule "an earlier life closes"
    CLOSES & l < lives & r.phase = IDLE & far_serves(r.view) & far.attached = l
  ==> begin clear far.pinned; pass_on(r.view.far, CLOSE, l, 0, 0); clear r; end;

------------------------------------------------------------------------------------- A put

  ruleset has_slot: boolean do
    rule "far takes a put"
      r.phase = IDLE & r.call.step <= STEPS & (has_slot -> r.view.near = HOME)
      & (far_serves(r.view)
         | (FLAW = no_far_seal & has_slot & far.up & far.ready & far.view.source = r.view.far))
    ==> var fresh: boolean; begin
      if l < far.attached & FLAW != no_life_fence then clear r; return; end;
      take_in(r.view.far);
      assert r.call.step <= first_without(r.view.far, PIECE) "an acknowledged step is lost";
      if GUEST & r.call.step > begun then begun := r.call.step; end;
      alias old: far.state.steps[r.call.step] do
        fresh := old.form = NOTHING | (FLAW = overwrite & old.bits != r.call.bits);
        if fresh then old.bits := r.call.bits; old.form := PIECE; end;
      end;
      if has_slot & (fresh | FLAW = direct_repeat) then
        r.phase := ANSWERED;
        if far.view.active then far.pinned := r.call; end;
      else
        r.phase := WAITING; clear far.pinned;
        if far.view.active then pass_on(r.view.far, WRITE, l, r.call.step, r.call.bits); end;
      end;
      if r.view.near = HOME then far.granted := l; far.granted_step := first_without(r.view.far, PIECE); end;
    end;
  end;

  -- The piece is matched when it has landed, under the lock that revokes.
  rule "far's thread answers a put"
    r.phase = IDLE & r.call.step <= STEPS & r.view.near = HOME
    & far.granted = l & far.granted_step = r.call.step
  ==> begin
    take_in(r.view.far);   -- The model's queue holds one.
    if GUEST & r.call.step > begun then begun := r.call.step; end;
    far.landed := r.call; far.granted_step := r.call.step + 1; r.phase := ANSWERED;
  end;

  rule "the rank commits"
    (r.phase = CHECKED | (r.phase = ANSWERED & segment[l].open))
    & (segment[l].mapped | FLAW = no_socket_check)
  ==> begin
    assert segment[l].mapped "a put returns with one copy";
    segment[l].committed[r.call.step].bits := r.call.bits;
    segment[l].committed[r.call.step].form := PIECE;
    acknowledge(r, r.call.bits);
  end;

  rule "the rank only looks at the word" FLAW = check_then_store & r.phase = ANSWERED & segment[l].open
  ==> begin r.phase := CHECKED; end;

  rule "a third broker answers a put"
    FLAW = hedge & r.phase = IDLE & r.call.step <= STEPS & r.view.near = HOME
  ==> begin keep(3 - r.view.far, r.call.step, r.call.bits); r.phase := ANSWERED; end;

  rule "a consumer sees a put before its commit"
    (FLAW = show_slot & l = 1 & r.phase = IDLE & r.call.step <= STEPS)
    | (FLAW = show_at_far & r.phase = ANSWERED)
  ==> begin promise(r.call.step, r.call.bits, SEEN_IS_SAVED ? PIECE : SEEN); end;
end; end;

rule "near drains the segments" is_near(HOME) ==> begin drain(); show_all(HOME); end;

ruleset b: Name do alias me: broker[b] do
  ruleset replays: 0..STEPS do   -- how far back a new life starts
    rule "near applies an entry"
      me.log[0].kind != EMPTY & (replays > 0 -> me.log[0].kind = JOIN) & is_near(b)
    ==> var e: Entry; own: Time; begin
      e := me.log[0]; me.log[0] := me.log[1]; clear me.log[1];
      if b = HOME & FLAW != no_drain then drain(); end;
      if e.kind = WRITE then
        assert e.item.step <= first_without(b, PIECE) "near has a gap: a step is lost";
        keep(b, e.item.step, e.item.bits);
      end;
      own := first_without(b, PIECE);
      if e.kind = COUPLINGS then
        me.state.guest_from :=
          (FLAW = guest_by_near | (FLAW != guest_by_far & own > e.item.step)) ? own : e.item.step;
        assert me.state.guest_from >= own "the guest's first step is lost";
      elsif e.kind = JOIN then me.state.life := e.caller;
      elsif e.kind = CLOSE & b = HOME then
        for l: Life do if l = e.caller | FLAW = close_any_word then segment[l].open := false; end; end;
      end;
      show_all(b);
      if e.caller = 0 | e.caller != me.attached | rank[e.caller].view.epoch != me.view.epoch then
        return;
      end;
      alias r: rank[e.caller] do
        if e.kind = WRITE & r.phase = WAITING then acknowledge(r, me.state.steps[r.call.step].bits);
        elsif e.kind = JOIN & r.phase = JOINING then
          r.phase := IDLE; r.call.step := own > replays ? own - replays : 1; r.free_from := own;
        end;
      end;
    end;
  end;

  rule "far takes in what has landed" me.landed.step > 0 & serves(b) ==> begin take_in(b); end;

  rule "a holder folds" MEAN & serves(b) & first_without(b, FOLDED) < first_without(b, PIECE) ==>
  begin me.state.steps[first_without(b, FOLDED)].form := FOLDED; end;

  rule "far takes a guest" GUEST & is_far(b) & me.state.guest_from = 0 ==> begin
    take_in(b);
    me.state.guest_from := first_without(b, PIECE);
    pass_on(b, COUPLINGS, 0, me.state.guest_from, 0);
  end;

  rule "near reports the guest, whose attach returns"
    GUEST & guest_due = 0 & is_near(b) & (me.state.guest_from > 0 | FLAW = attach_at_once)
  ==> begin guest_due := begun + 1; end;

-------------------------------------------------------------------------------- A failover

  rule "a broker seals"
    me.up & me.view.epoch < placement.epoch & (me.view.epoch > 0 | holds(placement, b))
  ==> begin
    if b = HOME then
      if FLAW != no_close then for l: Life do segment[l].open := false; end; end;
      if FLAW != no_seal_drain then drain(); end;
    end;
    revoke(b, seal_only_revokes, seal_keeps_grant);
    clear me.log; clear me.pinned; clear me.landed;
    me.view := placement; me.ready := placement.source = b;
    if placement.active then clear me; me.up := true; end;   -- It is no holder, and drops its copy.
  end;

  rule "the newcomer copies the source"
    me.up & me.view.epoch > 0 & !me.view.active & !me.ready & holds(me.view, b)
    & broker[me.view.source].up & broker[me.view.source].view.epoch = me.view.epoch
  ==> var own: Steps; begin
    own := me.state.steps; me.state := broker[me.view.source].state; me.ready := true;
    for t: Step do if FLAW = merge & own[t].form = PIECE then keep(b, t, own[t].bits); end; end;
  end;

  rule "a broker hears that the epoch is active"
    me.up & !me.view.active & me.view.epoch = placement.epoch & placement.active
  ==> begin
    me.view := placement; me.ready := false;
    if !holds(placement, b) then clear me; me.up := true; end;
    if is_near(b) then show_all(b); end;
    if FLAW = reopen & b = HOME then for l: Life do segment[l].open := segment[l].mapped; end; end;
  end;

  -- With both holders up, this is a false suspicion, a broken connection, or a move.
  ruleset other: Name do
    rule "the coordinator begins an epoch, with b as its source"
      b != other & complete[b] & me.up & broker[other].up
      & (suspicions > 0 | !broker[placement.far].up | !broker[placement.near].up)
    ==> begin
      if broker[placement.far].up & broker[placement.near].up then suspicions := suspicions - 1; end;
      placement.epoch := placement.epoch + 1; placement.active := false; placement.source := b;
      placement.near := other = HOME ? other : b;
      placement.far := other = HOME ? b : other;
    end;
  end;

  rule "a broker crashes"
    crashes > 0 & (complete[b] | holds(placement, b)) & forall c: Name do broker[c].up end
  ==> begin
    crashes := crashes - 1; me.up := false; me.attached := 0;
    clear me.state; clear me.log; clear me.pinned; clear me.landed; me.granted := 0; me.granted_step := 0;
    if b = HOME then for l: Life do segment[l].mapped := false; clear segment[l].committed; end; end;
  end;
end; end;

rule "the coordinator makes the epoch active"
  !placement.active & forall b: Name do
    holds(placement, b) -> broker[b].ready & broker[b].view.epoch = placement.epoch end
==> begin
  assert has_all(placement.near) "something acknowledged or seen is lost";
  placement.active := true; placement.source := 0;
  for b: Name do
    complete[b] := holds(placement, b);
    if !broker[b].up & !complete[b] then clear broker[b]; broker[b].up := true; end;   -- back, empty
  end;
end;

------------------------------------------------------------------------- The rank's faults

ruleset bits: 1..2 do
  rule "a new life starts" !calm & lives < LIVES & placement.active ==> begin
    lives := lives + 1;
    rank[lives].phase := ATTACHING; rank[lives].call.bits := bits; rank[lives].view := placement;
  end;

  -- A connection breaks, a timeout runs out, or a signal comes. The next try may have other values.
  ruleset l: Life do alias r: rank[l] do
    rule "the rank abandons its call"
      retries > 0 & (r.phase = IDLE | r.phase = ANSWERED | r.phase = WAITING)
    ==> begin
      retries := retries - 1;
      if bits != r.call.bits then r.call.bits := bits; r.free_from := STEPS + 1; end;
      if FLAW = abandon_quietly then disown_entries(l); r.phase := IDLE; else attach(l); end;
    end;
  end; end;
end;

---------------------------------------------------------------------------------- Progress
-- Faults and zombies may stop at any point. Every other rule uses something up, so a run
-- that does not reach the last rule ends in a state that the checker reports as a deadlock.

rule "the faults end" !calm ==> begin
  calm := true; crashes := 0; suspicions := 0; retries := 0;
  for l: Life do if l < lives then clear rank[l]; end; end;
end;

rule "the run is over"
  calm & rank[lives].call.step > STEPS & placement.active & is_near(placement.near)
  & first_without(placement.near, MEAN ? FOLDED : PIECE) > STEPS
==> begin finished := !finished; end;
