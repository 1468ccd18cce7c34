package directory

import (
	"cmp"
	"slices"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

// findSharedUsers returns up to limit users with a main session at several gateways, by descending number of gateways.
func findSharedUsers(answers []discovery.Report, limit int) (users []wire.UserID) {
	counts := map[wire.UserID]int{}
	for _, answer := range answers {
		for _, user := range answer.MainUsers {
			if counts[user]++; counts[user] == 2 {
				users = append(users, user)
			}
		}
	}
	slices.SortFunc(users, func(a, b wire.UserID) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	return users[:min(len(users), limit)]
}

func listUserIDs(rows []discovery.UserReport) (users []wire.UserID) {
	for _, row := range rows {
		users = append(users, row.User)
	}
	return users
}

// replaceWithSums returns ranking, unsorted, with one element for each of users who has rows: the sum of these.
func replaceWithSums(ranking []discovery.UserReport, users []wire.UserID, rows []discovery.UserReport) []discovery.UserReport {
	var sums []discovery.UserReport
	indexes := map[wire.UserID]int{}
	for _, row := range rows {
		if index, hasSum := indexes[row.User]; hasSum {
			sum := &sums[index]
			sum.Gateway, sum.BackloggedRate, sum.Errors = 0, max(sum.BackloggedRate, row.BackloggedRate), slices.Concat(sum.Errors, row.Errors)
			if sum.Diagnosis.Limit == discovery.LimitNone || row.Diagnosis.Limit != discovery.LimitNone && row.DownloadRate > sum.DownloadRate {
				sum.Diagnosis = row.Diagnosis
			}
			sum.CurrentDownloadRate += row.CurrentDownloadRate
			sum.CurrentUploadRate += row.CurrentUploadRate
			sum.SessionCount += row.SessionCount
			sum.FlowCount += row.FlowCount
			sum.DownloadRate += row.DownloadRate
			sum.UploadRate += row.UploadRate
			sum.TotalBytes += row.TotalBytes
		} else if slices.Contains(users, row.User) {
			indexes[row.User], sums = len(sums), append(sums, row)
		}
	}
	return append(slices.DeleteFunc(ranking, func(row discovery.UserReport) bool {
		_, hasSum := indexes[row.User]
		return hasSum
	}), sums...)
}
