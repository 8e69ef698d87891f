-- One cut, and the put ahead of it, which a rewind keeps. Each of two ranks makes that put before or
-- after its checkpoint. A checkpoint syncs what the rank has put. A reader may use rank 0's piece
-- before its own checkpoint, or may need none until later.

type Flaw: enum { none, checkpoint_first, keeps_half, forgets_used };

const FLAW: none; BY_ITSELF: true;

type Rank: 0..1;

var
  called, counted, saved, synced: array [Rank] of boolean;
  used, stopped: boolean;

startstate begin
  clear called; clear counted; clear saved; clear synced; used := false; stopped := false;
end;

ruleset r: Rank do
  rule "the model calls checkpoint" !stopped ==> begin called[r] := true; end;

  rule "the model puts" !stopped ==> begin saved[r] := true; end;

  rule "the checkpoint is taken"
    !stopped & called[r] & !counted[r] & (saved[r] | !BY_ITSELF | FLAW = checkpoint_first)
  ==> begin counted[r] := true; synced[r] := saved[r]; end;
end;

rule "the reader uses the put" !stopped & saved[0] ==> begin used := true; end;

rule "the models crash" !stopped ==> begin stopped := true; end;

rule "the power is cut" !stopped ==> begin stopped := true; saved := synced; end;

rule "the run goes back, and the story begins again" stopped ==> var lacking: boolean; begin
  if counted[0] & counted[1] then
    lacking := (saved[0] != saved[1] & FLAW != keeps_half) | (used & !saved[0] & FLAW != forgets_used);
    assert !(lacking & BY_ITSELF) "a rewind to the last cut is refused";
    assert lacking | (saved[0] = saved[1] & (saved[0] | !used)) "a step has two versions";
  end;
  clear called; clear counted; clear saved; clear synced; used := false; stopped := false;
end;
