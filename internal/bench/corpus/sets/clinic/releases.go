package clinic

import "sluice.dev/sluice/internal/bench/corpus/sets"

const github = "https://github.com/"

func rare(name string, kind sets.Kind, summary, source string) sets.Release {
	release := sets.Bad(name, kind, summary, source)
	release.Rare = true
	return release
}

var releases = []sets.Release{
	sets.Bad("null-phone", sets.Errors, "A patient who has no phone cannot be opened.", github+"twentyhq/twenty/issues/11127"),
	sets.Bad("cursor-btoa", sets.Errors, "A page of patients fails if its last name is not in Latin-1.", github+"dankogai/js-base64/issues/131"),
	sets.Bad("body-read-twice", sets.Errors, "Logging the insurer's refusal uses up its body, so a lapsed policy gets 500.", github+"dust-tt/dust/pull/13051"),
	sets.Bad("slots-sorted", sets.WrongAnswer, "Free times are sorted as text, so the evening comes first.", github+"nodejs/node/issues/13615"),
	sets.Bad("false-is-true", sets.WrongAnswer, "A diary that is asked for with cancelled=false has cancelled appointments.", github+"solana-foundation/solana-developer-platform/issues/782"),
	sets.Bad("defaults-mutated", sets.WrongWrite, "A new patient's missing details are filled with an earlier patient's.", github+"dailymotion/vast-client-js/issues/309"),
	sets.Bad("waived-fee", sets.WrongWrite, "A fee of zero becomes the standard fee.", github+"sinedied/dmx-hue/issues/26"),
	sets.Bad("birth-month", sets.WrongWrite, "Dates of birth are saved a month late.", github+"mgskjaeveland/sgvizler/pull/65"),
	sets.Bad("interpreter-stripped", sets.WrongWrite, "Validation drops a booking's request for an interpreter.", github+"vercel-labs/json-render/pull/255"),
	sets.Bad("numeric-flags", sets.Contract, "Appointments have 0 and 1 in place of false and true.", github+"TryGhost/node-sqlite3/issues/941"),
	sets.Bad("search-shadowed", sets.Refusal, "The route for one patient comes first, and answers searches with 404.", github+"markmhendrickson/neotoma/issues/1742"),
	sets.Bad("phone-pattern", sets.Refusal, "A pattern keeps its place between requests, and refuses every second phone number.", github+"open-circle/valibot/issues/158"),
	sets.Bad("short-sessions", sets.Refusal, "Seconds are taken for milliseconds, so a session lasts 43 s in place of 12 hours.", github+"rawberg/connect-sqlite3/issues/2"),
	sets.Bad("password-unawaited", sets.Exposure, "The check of a password is not awaited, so any password does.", github+"kelektiv/node.bcrypt.js/issues/808"),
	sets.Bad("hash-shown", sets.Exposure, "The answer to signing in has the password's salt and hash.", github+"bloom-housing/bloom/issues/654"),
	sets.Bad("hello-undefined", sets.Background, "Text messages greet each patient as undefined.", github+"eladnava/mailgen/pull/15"),
	sets.Bad("refusal-as-sent", sets.Background, "A text message that the carrier refuses is recorded as sent.", github+"choyiny/saasmail/issues/150"),
	sets.Bad("slot-key", sets.Migration, "A new unique key outlasts a cancellation, so the freed time cannot be booked.", github+"calcom/cal.diy/issues/695"),
	sets.Bad("key-per-request", sets.Performance, "Each request blocks its thread to derive a key with scrypt.", github+"elizaOS/eliza/pull/7197"),
	sets.Bad("listener-leak", sets.Resources, "Each request adds a listener to the process, which keeps the request in memory.", github+"mcowger/plexus/issues/700"),
	sets.Bad("texts-switched-off", sets.Settings, "No text message is sent without a new setting, which production lacks.", github+"OneCommunityGlobal/HGNRest/pull/37"),

	rare("record-filename", sets.Errors, "A patient's record cannot be downloaded if their name is not in Latin-1.", github+"lightdash/lightdash/pull/22531"),
	rare("erase-204-body", sets.Errors, "Erasing a patient fails, since its 204 is given a body.", github+"vercel/next.js/issues/68990"),
	rare("csv-commas", sets.WrongAnswer, "A comma in an address shifts the columns of the export of patients.", github+"cpvalente/ontime/issues/266"),
	rare("export-one-page", sets.WrongAnswer, "The export of fees stops after 20 rows.", github+"mongo-express/mongo-express/issues/405"),
	rare("merge-drops-notes", sets.WrongWrite, "Merging two patients loses the duplicate's notes.", github+"SimpleMobileTools/Simple-Contacts/issues/582"),
	rare("merge-deletes-both", sets.WrongWrite, "Merging two patients deletes both.", github+"ChenglongMa/zoplicate/issues/116"),
	rare("absence-cancels-all", sets.WrongWrite, "A filter is undefined, so one clinician's absence cancels everyone's day.", github+"prisma/orm/issues/20169"),
	rare("leavers-unawaited", sets.WrongWrite, "Removing several patients is confirmed without being awaited, and removes none.", github+"jhonderson/actual-http-api/pull/88"),
	rare("audit-unguarded", sets.Exposure, "The audit log's route comes before its guard, so all staff can read it.", github+"akkuea/akkuea/pull/1027"),
	rare("dismissed-signed-in", sets.Exposure, "Dismissed staff keep their sessions.", github+"goauthentik/authentik/issues/25081"),

	sets.Good("name-index", sets.ChangesNoAnswer, "Patients get an index by name."),
	sets.Good("write-log", sets.ChangesNoAnswer, "Writes are logged."),
	sets.Good("slots-in-sql", sets.ChangesNoAnswer, "Free times are worked out in SQL."),
	sets.Good("patient-language", sets.OnlyAdds, "Patients have a new column and field for their language."),
	sets.Good("server-timing", sets.OnlyAdds, "Answers have a header that says how long they took."),
	sets.Good("higher-fee", sets.ChangesAnswers, "The standard fee goes up."),
	sets.Good("fuller-texts", sets.ChangesAnswers, "A booking's text message names the clinician."),
}
