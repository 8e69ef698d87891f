// Opening the run, and telling at all times whether what is shown is current.

import { $, say } from "./dom.js";
import { openFields, showStatus, showSilence, advance, isPlaying } from "./picture.js";
import { clock, showHeadline, showRun } from "./run.js";
import { Refused, ask, key, useKey } from "./viewer.js";

let opened = false;
let last = null; // The latest status, and when it came.

const pause = (milliseconds) => new Promise((resume) => setTimeout(resume, milliseconds));

async function open() {
  const catalogue = await ask("catalogue");
  opened = true;
  $("run").textContent = catalogue.run;
  document.title = `${catalogue.run} · Gridlink`;
  showGate(null);
  openFields(catalogue);
  followSnapshots();
}

function showGate(reason) {
  const arriving = $("gate").hidden && reason !== null;
  $("gate").hidden = reason === null;
  $("app").hidden = reason !== null;
  say("refusal", reason ?? "");
  if (arriving) $("token").focus();
}

function showLoss() {
  const headline = last?.closing
    ? { ...last.headline, text: `${last.headline.text} The viewer has exited, and the map is the last that it sent.` }
    : { severity: "fault", text: `The viewer does not answer: it is frozen, gone or out of reach. Nothing here is newer than ${clock(last?.heard ?? Date.now() / 1000)}.` };
  showHeadline(headline);
  if (last) showRun({ ...last.seen, old: true, held: [] });
  showSilence();
}

// A hidden tab asks too, so that it can tell later how the run ended.
async function followStatus() {
  for (;; await pause(opened ? 500 : 250)) {
    const tried = key();
    try {
      if (!opened) await open();
      last = { ...(await ask("status")), heard: Date.now() / 1000, key: tried };
      showGate(null);
      showHeadline(last.headline);
      showRun(last.seen);
      showStatus(last);
    } catch (error) {
      if (tried !== key()) continue;
      if (error instanceof Refused) {
        const replaced = last?.key === tried;
        showGate(replaced ? "Another viewer or program now answers on this port." : tried ? "That is not this viewer's address." : "");
      } else if (opened && $("gate").hidden) showLoss();
      else showGate("The viewer does not answer, so the address cannot be checked. Is it still running?");
    }
  }
}

// One round at a time, so that a slow link skips snapshots instead of queueing them.
async function followSnapshots() {
  for (;; await pause(isPlaying() ? 90 : 400)) {
    if (!document.hidden || !last?.live) await advance();
  }
}

function takeKeyFromAddress() {
  if (location.hash.startsWith("#key=")) useKey(location.hash);
  history.replaceState(null, "", location.pathname);
}

$("gate").onsubmit = (event) => {
  event.preventDefault();
  useKey($("token").value);
};
onhashchange = takeKeyFromAddress;
takeKeyFromAddress();
followStatus();
