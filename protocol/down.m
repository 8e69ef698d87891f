-- One shard through several jobs: what its holders' disks say at `down`, and which the next job
-- may start from. Between jobs, each disk may be lost, or replaced by an earlier copy of itself.
-- A put is a count here, since put.m checks its bytes.

type Flaw: enum { none, no_jump, jump_by_one, jump_before_seal, close_at_latest, close_again };

const
  FLAW: none; JOBS: 2; PUTS: 2; ENTRIES: 2;
  SYNCED: false;                 -- every put goes by the log, and is on both disks when it returns
  JUMP: PUTS + ENTRIES + 1;      -- more than any count of entries, as 2^32 is
  FAR: 0; NEAR: 1;

type
  Holder: FAR..NEAR;
  LogIndex: record epoch: 0..JOBS; number: 0..(JOBS + 1) * JUMP; end;   -- Epoch 0 is an empty disk.
  State: record index: LogIndex; puts: 0..PUTS; end;
  Broker: record phase: enum {SERVING, JUMPED, HALTED, STORED, LEFT, DEAD}; state, disk, old_disk: State; end;

var
  broker: array [Holder] of Broker;
  log: array [0..1] of enum {EMPTY, WRITE, OTHER};
  call: enum {IDLE, ANSWERED, WAITING};
  stopped: boolean;  closed_at: LogIndex;             -- the coordinator's record
  entries: 0..ENTRIES;  acknowledged: 0..PUTS;  over, finished: boolean;

function reaches(a, b: LogIndex): boolean; begin
  return a.epoch > b.epoch | (a.epoch = b.epoch & a.number >= b.number);
end;
function serves(h: Holder): boolean; begin
  return !stopped & (broker[h].phase = SERVING | broker[h].phase = JUMPED);
end;
procedure count(h: Holder; by_so_many: 0..JUMP); begin
  broker[h].state.index.number := broker[h].state.index.number + by_so_many;
end;

startstate begin
  clear broker; clear log; call := IDLE; stopped := false; clear closed_at;
  for h: Holder do broker[h].state.index.epoch := 1; end;
  entries := 0; acknowledged := 0; over := false; finished := false;
end;

alias far: broker[FAR].state; near: broker[NEAR].state do
  ruleset by_log: boolean do
    rule "far takes a put"
      serves(FAR) & call = IDLE & far.puts < PUTS & (SYNCED -> by_log) & log[1] = EMPTY
    ==> begin
      far.puts := far.puts + 1; call := by_log ? WAITING : ANSWERED;
      if by_log then count(FAR, 1); log[log[0] = EMPTY ? 0 : 1] := WRITE; end;
    end;
  end;

  rule "far takes another write" serves(FAR) & entries < ENTRIES & log[1] = EMPTY ==>
  begin entries := entries + 1; count(FAR, 1); log[log[0] = EMPTY ? 0 : 1] := OTHER; end;

  rule "the rank commits" call = ANSWERED & serves(NEAR) ==>
  begin near.puts := near.puts + 1; acknowledged := near.puts; call := IDLE; end;

  rule "near applies an entry" serves(NEAR) & log[0] != EMPTY ==> begin
    count(NEAR, 1);
    if log[0] = WRITE then near.puts := near.puts + 1; end;
    log[0] := log[1]; log[1] := EMPTY;
  end;

  rule "near answers a put"
    call = WAITING & serves(NEAR) & near.puts = far.puts
    & (SYNCED -> forall h: Holder do broker[h].disk.puts = far.puts end)
  ==> begin acknowledged := near.puts; call := IDLE; end;
end;

ruleset h: Holder do alias me: broker[h] do
  rule "a holder writes its disk" !stopped & me.phase != DEAD ==> begin
    me.disk := me.state;
    if me.phase = HALTED then me.phase := STORED; end;
  end;

  rule "somebody copies a disk" !over & me.old_disk.index.epoch = 0 ==> begin me.old_disk := me.disk; end;

  rule "a holder jumps, and serves on" FLAW = jump_before_seal & serves(h) & me.phase = SERVING ==>
  begin count(h, JUMP); me.phase := JUMPED; end;

  rule "a holder halts" serves(h) ==> begin
    if !SYNCED & me.phase = SERVING & FLAW != no_jump then count(h, FLAW = jump_by_one ? 1 : JUMP); end;
    me.phase := HALTED;
  end;

  rule "a holder dies" !stopped & me.phase != DEAD & broker[1 - h].phase != DEAD ==>
  begin me.phase := DEAD; end;
end; end;

rule "the coordinator records how far the shard got"
  !stopped & forall h: Holder do broker[h].phase = STORED | broker[h].phase = DEAD end
==> begin
  stopped := true; clear closed_at;
  for h: Holder do
    if broker[h].phase = STORED
       & (closed_at.epoch = 0 | reaches(closed_at, broker[h].disk.index) != (FLAW = close_at_latest))
    then closed_at := broker[h].disk.index; end;
  end;
end;

ruleset h: Holder do
  rule "one holder leaves, and a new coordinator hears only the other"
    stopped & broker[h].phase = STORED & broker[1 - h].phase = STORED
  ==> begin
    broker[1 - h].phase := LEFT;
    if reaches(closed_at, broker[h].disk.index) | FLAW = close_again then closed_at := broker[h].disk.index; end;
  end;
end;

-- The next job starts from any disk that reaches the record, and waits for no other.
ruleset h: Holder; is_old: boolean do
  rule "a job finds a disk" stopped & !over ==> var found: State; begin
    found := is_old ? broker[h].old_disk : broker[h].disk;
    if !reaches(found.index, closed_at) then
      assert is_old | broker[h].phase = DEAD "a disk that down wrote is refused";
      return;
    end;
    assert found.puts >= acknowledged "an old disk passes for the newest";
    over := found.index.epoch = JOBS;
    if over then return; end;
    found.index.epoch := found.index.epoch + 1; acknowledged := found.puts;
    for k: Holder do broker[k].phase := SERVING; broker[k].state := found; broker[k].disk := found; end;
    clear log; call := IDLE; stopped := false; clear closed_at;
  end;
end;

rule "the run is over" over ==> begin finished := !finished; end;
