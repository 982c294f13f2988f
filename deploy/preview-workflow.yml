# A preview for each pull request, with GitHub Actions. Copy this to .github/workflows/, and save the output of
# `sluice preview token create` as the repository secret SLUICE_PREVIEW_CONTEXT. The runner needs sluice, jq and gh on its
# PATH, and a route to the controllers' admin addresses and the previews. Pull requests from forks get no secrets, and are skipped.
#
# ./exercise.sh is yours: it sends the preview the requests on which it is compared with the live program. The comment has a
# report's id. If its differences are meant, release the merged branch with `sluice deploy notes ./app --accept-report ID`.
on:
  pull_request:
    types: [opened, synchronize, reopened, closed]
concurrency: preview-${{ github.event.number }}
permissions:
  contents: read
  pull-requests: write
jobs:
  preview:
    if: github.event.pull_request.head.repo.full_name == github.repository
    runs-on: self-hosted
    env:
      NAME: pr-${{ github.event.number }}
    steps:
      - if: github.event.action != 'closed'
        uses: actions/checkout@v4
        with:
          persist-credentials: false
      - if: github.event.action != 'closed'
        run: go build -o app .
      - if: github.event.action != 'closed'
        env:
          CONTEXT: ${{ secrets.SLUICE_PREVIEW_CONTEXT }}
        run: |
          sluice --context <(printenv CONTEXT) preview create notes "$NAME" ./app --ttl 7d --timeout 2m --json > preview.json
          jq -r .url preview.json >> "$GITHUB_STEP_SUMMARY"
          ./exercise.sh "$(jq -r .url preview.json)"
          # A difference is a question for the reviewer, so only the lack of a report fails the job.
          sluice --context <(printenv CONTEXT) preview compare notes "$NAME" --format markdown --timeout 5m > report.md || test -s report.md
      - if: github.event.action != 'closed'
        env:
          GH_TOKEN: ${{ github.token }}
          NUMBER: ${{ github.event.number }}
        run: gh pr comment "$NUMBER" --repo "$GITHUB_REPOSITORY" --body-file report.md
      - if: github.event.action == 'closed'
        env:
          CONTEXT: ${{ secrets.SLUICE_PREVIEW_CONTEXT }}
        run: sluice --context <(printenv CONTEXT) preview delete notes "$NAME" --if-exists
