// The state of the run, beside the map.

import { $, element, number, say } from "./dom.js";

export const clock = (seconds) => new Date(seconds * 1000).toLocaleTimeString([], { hourCycle: "h23" });

export function showHeadline({ severity, text }) {
  $("headline").className = severity;
  say("headline", text);
}

// `seen` is the last that the viewer saw of the run. Old state is never shown in the present tense.
export function showRun({ overview: view, at, old, over, held, events }) {
  $("side").classList.toggle("old", old);
  say("age", old && view ? `As it was at ${clock(at)}` : "");
  $("log").hidden = !events.length;
  $("events").replaceChildren(...events.map(({ at, finding }) =>
    element("li", `finding ${finding.severity}`, element("span", "quiet", `${clock(at)} `), finding.text)));
  if (!view) return;
  $("waits").hidden = old || over || view.findings.length < 2;
  $("findings").replaceChildren(...view.findings.map((f) => element("p", `finding ${f.severity}`, f.text)));
  $("components").replaceChildren(...view.components.map((each) =>
    component(each, held.includes(each.name) ? "held" : old ? "last seen alive" : "")));
  $("lags").replaceChildren(...view.components.filter(({ inputs }) => inputs.length).map(lag));
  const copies = `two copies for ${view.two_copies} of ${view.placed} ranks`;
  $("brokers").replaceChildren(
    element("p", `quiet ${view.two_copies < view.placed ? "toned fault" : ""}`, `${old ? "Last seen: " : ""}${tally(view.broker_states)} · ${copies}`),
    ...(old ? [] : view.brokers.map(broker)),
  );
}

const tally = (states) => Object.entries(states).map(([state, count]) => `${count} ${state}`).join(", ");

function meter(shares) {
  const parts = Object.entries(shares ?? {}).map(([kind, share]) => {
    const part = element("span", kind);
    part.style.width = `${share * 100}%`;
    return part;
  });
  return element("div", "meter", ...parts);
}

// `instead` is what to call the ranks that were running or waiting, if they cannot be.
function component({ name, role, sypd, states, time, shares }, instead) {
  const { running = 0, waiting = 0, ...others } = states;
  if (instead && running + waiting) states = { [instead]: running + waiting, ...others };
  const speed = element("span", "", sypd === null || instead ? "" : `${number(sypd, 3)} SYPD`);
  speed.title = "Simulated years per day of wall time";
  const bar = meter(shares);
  bar.title = Object.entries(shares ?? {}).map(([kind, share]) => `${number(share * 100, 3)}% ${kind}`).join(", ");
  return element("div", "card",
    element("div", "row", element("b", "grow", name, element("span", "quiet", role && ` ${role}`)), speed),
    element("div", "row quiet", element("span", `grow ${states.lost ? "toned fault" : states.held || states.suspended ? "toned slow" : ""}`, tally(states)), time),
    bar);
}

// A consumer is shown by the input that is nearest to its limit.
function lag({ name, inputs }) {
  const fullness = (input) => input.behind / input.max_behind;
  const worst = inputs.reduce((one, other) => (fullness(other) > fullness(one) ? other : one));
  const count = (input) => `${input.behind} of ${input.max_behind}`;
  const full = fullness(worst) >= 1;
  const line = element("div", "line",
    element("span", "", name, element("span", "quiet", worst.behind ? `.${worst.input}` : "")),
    meter({ [full ? "slow" : "well"]: fullness(worst) }),
    element("span", full ? "toned slow" : "quiet", count(worst)));
  line.title = inputs.map((each) => `${each.input}, from ${each.producer}.${each.output}: ${count(each)}`).join("\n");
  return line;
}

function broker({ name, host, state, coordinator, memory_bytes: memory, disk_bytes: disk, disk_error: error }) {
  const megabytes = (bytes) => `${(bytes / 1e6).toFixed(1)} MB`;
  const line = element("div", "line",
    element("span", "", name, element("span", "quiet", coordinator ? " coordinator" : "")),
    element("span", `toned ${state === "down" || error ? "fault" : "well"}`, error ? "disk fails" : state),
    element("span", "quiet", megabytes(memory)));
  line.title = `On ${host}, with ${megabytes(memory)} in memory and ${megabytes(disk)} on disk. ${error}`;
  return line;
}
