// Pure functions that describe the writes that a rollback has left in the cells, and the restore that takes cells back.
import { command, count, date, h, plural } from "./dom.js";

const day = 24 * 60 * 60 * 1000;

// recentlyReplaced returns the releases that the latest rollback replaced, while that is the newest release or under a day old.
export function recentlyReplaced({ replaced, history }) {
  const rollback = history.find((r) => r.release === replaced?.rollback);
  return rollback && (rollback === history.at(-1) || Date.now() - new Date(rollback.created) < day) ? replaced : null;
}

// leftWrites takes the number of cells that a restore would take back, or undefined if they have not been counted.
export function leftWrites(page, cells) {
  const { name, status } = page;
  const replaced = recentlyReplaced(page);
  const underWay = status.release === replaced?.rollback && !status.done;
  if (!replaced || cells === 0 && !underWay || status.restore && !status.restore.ended) return h("div");
  const { first, last, restoreFlags } = replaced;
  const whose = first === last ? `release ${first}` : `releases ${first} to ${last}`;
  const restore = `sluice fleet restore ${name} ${restoreFlags}`;
  const banner = (title, ...advice) => h("section.banner.Paused", null, h("b", null, title), h("p", null, advice));
  if (!restoreFlags) return banner(`The rollback undoes no writes of ${whose}`, "This fleet keeps no history, so only a backup has the cells as they were.");
  if (!cells) return banner(`The rollback undoes no writes of ${whose}`, "To count the cells that still have any: ", command(`${restore} --dry-run`));
  return banner(`The writes of ${whose} remain in ${underWay ? "at least " : ""}${plural(cells, "cell")}`,
    `A rollback undoes no writes. A restore takes those cells back to before release ${first}, so they also lose all that users have written to them since: `,
    command(restore), " Add --dry-run to see first what would be lost.");
}

const phases = {
  waiting: "waiting for the rollout to reach every cell",
  holding: "stopping timers and mail",
  planning: "finding the cells",
  restoring: "taking cells back",
  settling: "settling their mail",
  releasing: "starting timers and mail again",
};

function stateOf(r) {
  if (r.cancelled) return ["Paused", r.ended ? "Cancelled: a restore of cells" : "Cancelling a restore of cells"];
  if (!r.ended) return ["RollingOut", "Restoring cells"];
  return r.failure ? ["Bad", "Not all cells were restored"] : ["Ready", "Restored cells"];
}

// restore shows the latest restore of the fleet's cells, until a day after its end.
export function restore({ name, restore: r }) {
  if (!r || Date.now() - new Date(r.ended) > day) return h("div");
  const point = r.undo ? `before restore ${r.undo}` : r.scope.beforeRelease ? `before release ${r.scope.beforeRelease}` : date(r.scope.at);
  const [look, state] = stateOf(r);
  const facts = [r.ended && !r.cancelled ? plural(r.restored, "cell") : `${count(r.restored)} of ${plural(Math.max(r.reach.cells, r.restored), "cell")}`,
    r.leftAlone && `${count(r.leftAlone)} left alone`, r.failed && `${count(r.failed)} failed`, r.skippedRanges && `${plural(r.skippedRanges, "range")} skipped`,
    r.brokenLetters && `${plural(r.brokenLetters, "letter")} broken`, r.failure, r.reason, !r.ended && phases[r.phase]];
  const done = h("div");
  done.style.width = `${100 * r.share}%`;
  return h(`section.banner.${look}`, null,
    h("b", null, `${state} to ${point}`), h("span.muted", null, ` · restore ${r.number} · began ${date(r.began)}`), h("p", null, facts.filter(Boolean).join(" · ")),
    !!r.ended && r.restored > 0 && !!r.phase && h("p", null, "To undo it: ", command(`sluice fleet restore ${name} --undo ${r.number}`)),
    !r.ended && h("div.bar", { role: "progressbar", "aria-label": "Restored", "aria-valuenow": Math.floor(100 * r.share) }, done));
}
