-- One cut, and the put ahead of it, which a rewind keeps. Each of two ranks, in two shards, makes that
-- put before or after its checkpoint. A reader may use rank 0's piece before its own checkpoint, or
-- may need none until later.

type Flaw: enum { none, checkpoint_first, keeps_half, shown_unsynced, told_unsynced, heir_tells_all };

const FLAW: none; BY_ITSELF: true;

type Rank: 0..1;

var
  counted, saved, synced, inherited, told: array [Rank] of boolean;
  used, stopped: boolean;

procedure begin_again(); begin
  clear counted; clear saved; clear synced; clear inherited; clear told; used := false; stopped := false;
end;

startstate begin begin_again(); end;

ruleset r: Rank do
  rule "the model puts" !stopped ==> begin saved[r] := true; end;

  rule "both disks have the put" !stopped & saved[r] ==> begin synced[r] := true; end;

  rule "the model takes its checkpoint" !stopped ==> begin counted[r] := true; synced[r] := saved[r]; end;

  rule "a new near holder has it in memory" !stopped & saved[r] ==> begin inherited[r] := true; end;

  rule "the coordinator hears of it"
    synced[r] | (saved[r] & FLAW = told_unsynced) | (inherited[r] & FLAW = heir_tells_all)
  ==> begin told[r] := true; end;
end;

rule "the reader uses the put" !stopped & (synced[0] | (saved[0] & FLAW = shown_unsynced)) ==>
begin used := true; end;

rule "the models crash" !stopped ==> begin stopped := true; end;

rule "the power is cut" !stopped ==> begin stopped := true; saved := synced; end;

rule "the run goes back, and the story begins again" stopped ==> var lacking: boolean; begin
  if counted[0] & counted[1] & ((told[0] & told[1]) | !BY_ITSELF | FLAW = checkpoint_first) then
    lacking := saved[0] != saved[1] & FLAW != keeps_half;
    assert !(lacking & BY_ITSELF) "a rewind to the last cut is refused";
    assert lacking | (saved[0] = saved[1] & (saved[0] | !used)) "a step has two versions";
  end;
  begin_again();
end;
