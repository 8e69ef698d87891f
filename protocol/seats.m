-- A seat in the run's own etcd changes hands, and brokers hear of that in any order, or never.
-- The voter that is replaced may only have been cut off. Raft within one quorum is taken as given.
-- Brokers 0 to 2 are the seeds. One that has lost its seat may be given its own again, or another's.

type Flaw: enum { none, seatings_meet, vote_at_once, learn_from_one, keep_old_disk, disk_changes_seat };

const FLAW: none;

type
  Broker: 0..4;
  Seat: 0..2;
  Seating: 0..2;
  Writes: 0..3;

var
  owner: array [Seating] of array [Seat] of Broker;
  since: array [Seating] of array [Seat] of Seating;
  decided: Seating;
  heard: array [Broker] of Seating;
  votes: array [Broker] of boolean;
  log: array [Broker] of Writes;
  acked: Writes;
  idle: boolean;

startstate begin
  for n: Seating do for s: Seat do owner[n][s] := s; since[n][s] := 0; end; end;
  for b: Broker do heard[b] := 0; votes[b] := b < 3; log[b] := 0; end;
  decided := 0; acked := 0; idle := false;
end;

function seated(b: Broker; n: Seating): boolean; begin
  return exists s: Seat do owner[n][s] = b end;
end;

-- The seating is part of the certificate.
function meet(a, b: Broker): boolean; begin
  return a != b & (heard[a] = heard[b] | FLAW = seatings_meet);
end;

function quorum(a, b: Broker): boolean; begin
  return meet(a, b) & votes[a] & votes[b] & log[a] >= log[b];
end;

ruleset a: Broker; b: Broker do
  rule "two voters commit a write" quorum(a, b) ==> begin
    assert log[a] = acked "a quorum lacks a committed write";
    if acked < 3 then acked := acked + 1; end;
    log[a] := acked; log[b] := acked;
  end;

  ruleset new: Broker do
    ruleset s: Seat do
      rule "the coordinator gives a seat away"
        quorum(a, b) & heard[a] = decided & decided < 2 & !seated(new, decided)
      ==> begin
        owner[decided + 1] := owner[decided]; since[decided + 1] := since[decided];
        decided := decided + 1;
        owner[decided][s] := new; since[decided][s] := decided;
      end;
    end;

    rule "a learner catches up, and is promoted"
      seated(new, heard[new]) & !votes[new] & meet(new, a)
      & ((quorum(a, b) & meet(new, b)) | (FLAW = learn_from_one & votes[a]))
    ==> begin
      log[new] := log[a]; votes[new] := true;
    end;
  end;
end;

ruleset b: Broker; n: Seating do
  rule "a broker hears of a later seating" heard[b] < n & n <= decided ==> begin
    if !exists s: Seat do
      owner[n][s] = b & owner[heard[b]][s] = b & (since[n][s] <= heard[b] | FLAW = keep_old_disk)
      | FLAW = disk_changes_seat & b < 3 & s != b & owner[n][s] = b & seated(b, heard[b])
    end then
      log[b] := 0; votes[b] := FLAW = vote_at_once & seated(b, n);
    end;
    heard[b] := n;
  end;
end;

rule "time passes" begin idle := !idle; end;
