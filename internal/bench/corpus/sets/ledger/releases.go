package ledger

import "sluice.dev/sluice/internal/bench/corpus/sets"

const github = "https://github.com/"

func rare(name string, kind sets.Kind, summary, source string) sets.Release {
	release := sets.Bad(name, kind, summary, source)
	release.Rare = true
	return release
}

var releases = []sets.Release{
	sets.Bad("number-reused", sets.Errors, "Invoices are numbered by counting them, so none can be made once an earlier draft was discarded.", github+"kimai/kimai/issues/1914"),
	sets.Bad("apostrophe", sets.Errors, "A customer whose name has an apostrophe cannot be added.", github+"glpi-project/glpi/issues/11629"),
	sets.Bad("large-price", sets.Errors, "A price over 214,748.36 overflows, and its invoice cannot be saved.", github+"tomka/rechnung/issues/24"),
	sets.Bad("last-day-missing", sets.WrongAnswer, "The sales report leaves out the last day of its range.", github+"balanced/balanced-dashboard/issues/471"),
	sets.Bad("or-unbracketed", sets.WrongAnswer, "A customer's unpaid invoices include other customers' partly paid ones.", github+"frappe/erpnext/pull/49852"),
	sets.Bad("cent-truncated", sets.WrongWrite, "Some prices, such as 19.99, are saved a cent short.", github+"Automattic/woocommerce-payments/pull/91"),
	sets.Bad("part-is-paid", sets.WrongWrite, "Any payment marks its invoice as paid.", github+"invoiceninja/invoiceninja/issues/9573"),
	sets.Bad("day-month-swapped", sets.WrongWrite, "Due dates are saved with day and month swapped.", github+"rubenv/sql-migrate/issues/65"),
	sets.Bad("notice-twice", sets.WrongWrite, "A payment is recorded again when the bank repeats its notice.", github+"Couchers-org/couchers/issues/1664"),
	sets.Bad("lines-doubled", sets.WrongWrite, "Editing a draft adds its lines to the old ones.", github+"intelliants/subrion/issues/58"),
	sets.Bad("rate-inverted", sets.WrongWrite, "Foreign invoices are booked at the inverse of the exchange rate.", github+"Dolibarr/dolibarr/issues/20439"),
	sets.Bad("zero-omitted", sets.Contract, "An invoice's amounts are left out when they are zero.", github+"bsv-blockchain/go-wallet-toolbox/pull/849"),
	sets.Bad("trailing-slash", sets.Refusal, "Paths that end in a slash, as the mobile app's do, are not found.", github+"pencilblue/pencilblue/issues/516"),
	sets.Bad("email-lowered", sets.Refusal, "Users whose stored address has capitals cannot sign in.", github+"learningequality/studio/issues/2878"),
	sets.Bad("session-outlives", sets.Exposure, "Signing out leaves the session valid.", github+"afterlogic/webmail-pro-8/issues/5"),
	sets.Bad("hash-shown", sets.Exposure, "A user's profile includes the hash of their password.", github+"jellyfin/jellyfin/pull/13904"),
	sets.Bad("remind-paid", sets.Background, "Customers are reminded of invoices that they have paid.", github+"akaunting/akaunting/issues/259"),
	sets.Bad("backfill-paid", sets.Migration, "A backfill records partly paid invoices as paid in full.", github+"getlago/lago-api/pull/3219"),
	sets.Bad("stretched-tokens", sets.Performance, "Each request's token goes through a slow password hash.", github+"textbee/textbee/pull/250"),
	sets.Bad("watchdog-leak", sets.Resources, "Each request leaves a goroutine blocked on a channel.", github+"open-runtimes/open-runtimes/issues/451"),
	sets.Bad("localhost-links", sets.Settings, "The site's address is read under another name, so links in mail lead to localhost.", github+"elifesciences/elife-xpub/issues/1385"),

	rare("close-year-sql", sets.Errors, "Closing a year fails on a mistake in its SQL.", github+"axelor/axelor-open-suite/pull/5961"),
	rare("remove-user-404", sets.Refusal, "A user cannot be removed, since the route finds nobody.", github+"pentacent/keila/issues/96"),
	rare("export-one-page", sets.WrongAnswer, "The export of invoices has only their first page.", github+"bogdan/datagrid/issues/134"),
	rare("export-unquoted", sets.Contract, "A comma in a name shifts the columns of an export.", github+"ledger123/runmyaccounts/issues/70"),
	rare("delete-everyone", sets.WrongWrite, "Deleting one customer deletes them all.", github+"opensourcepos/opensourcepos/issues/552"),
	rare("opening-twice", sets.WrongWrite, "Closing a year counts its opening balance twice.", github+"frappe/erpnext/pull/55495"),
	rare("merge-loses-notes", sets.WrongWrite, "Merging two customers loses the notes of one.", github+"tine20/tine20/issues/6596"),
	rare("password-unhashed", sets.WrongWrite, "A changed password is saved as it was typed, which locks its user out.", github+"F43nd1r/Acrarium/issues/14"),
	rare("audit-open", sets.Exposure, "Clerks can read the owner's audit log.", github+"ToolJet/ToolJet/issues/4015"),
	rare("erase-keeps-notes", sets.Exposure, "Erasing a customer's personal data leaves the notes about them.", github+"spree/spree/pull/14560"),
	rare("refund-in-full", sets.Background, "For a partial refund, the bank is told to return the whole payment.", github+"medusajs/medusa/pull/8603"),

	sets.Good("date-index", sets.ChangesNoAnswer, "Invoices get an index by date."),
	sets.Good("rates-cache", sets.ChangesNoAnswer, "Exchange rates are cached for a minute."),
	sets.Good("last-sign-in", sets.ChangesNoAnswer, "A new column records when each user last signed in."),
	sets.Good("debtors-report", sets.OnlyAdds, "A new route lists who owes the most."),
	sets.Good("customer-language", sets.OnlyAdds, "Customers have a new column and field for their language."),
	sets.Good("overdue-flag", sets.OnlyAdds, "An invoice says whether it is overdue."),
	sets.Good("longer-sessions", sets.ChangesAnswers, "A session lasts a week in place of a day."),
	sets.Good("padded-references", sets.ChangesAnswers, "An invoice's reference has five digits."),
}
