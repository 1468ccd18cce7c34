package joinpage

import (
	"net/url"
	"strings"
	"testing"

	"lirra.example/lirra/internal/app/relayapp"
	"lirra.example/lirra/internal/identity"
)

const networkString = "lirra-network-2-ac5edgp72ualba53ftvtfhl5zmzqhy4vf4xgwjtuypvhg4wvmgvivcidbdl5hs3w4etfmj3douwq6nptbec2e6jmlwyvtgkq5zd4rag3cknacbd7aeaachitwhbrx7lmbr7tubq6iaeekygwaajujatnwoyw2kquotcioksvvymqcbd7aeaqchiul6f5qgz72hdqt4gw3m4yfh2fel4ol3ukhvexs6ddnr24yfqyqmkacbd7aebachivag4535qlrybevxln3kb2kqgbqguts3oleix3bgla4ymkzu7hmaqsydogh2sq"

func TestFormFindsTheNetworkStringInPastedText(t *testing.T) {
	for _, link := range []string{
		"Hi! Join with STRING. Thanks, Ann", "STRING\r\n\r\nThanks", "lirra relay --network STRING --rate 2Mbit", "[STRING](https://example.org/#STRING)",
		"https://example.org/#STRING?utm_source=mail", "https://example.net/?u=" + url.QueryEscape("https://example.org/#STRING?a=b") + "&h=1",
		"> " + networkString[:70] + "\r\n> " + networkString[70:] + "\r\n> Regards", strings.Repeat("A long message. ", 1000) + "STRING and more",
	} {
		submitted := newDefaultForm()
		submitted.Link = strings.ReplaceAll(link, "STRING", networkString)
		config, err := submitted.parseFields(relayapp.RelayConfig{})
		if network, _ := identity.ParseNetwork(config.Network); err != nil || len(network.Directories) != 3 {
			t.Errorf("%.80q returned %v and the directories %v", link, err, network.Directories)
		}
	}
}

func TestFormRefusesADamagedStringAndALimitOfZero(t *testing.T) {
	for expected, submitted := range map[string]form{
		"Link: the network string is truncated": {Link: networkString[:100], Rate: "unlimited", DataCap: "unlimited"},
		"checksum does not match":               {Link: networkString + "a", Rate: "unlimited", DataCap: "unlimited"},
		"Upload rate: expected a value above":   {Link: networkString, Rate: "0", DataCap: "unlimited"},
		"Data cap: expected a value above":      {Link: networkString, Rate: "unlimited", DataCap: "0 GB"},
	} {
		submitted.Period = "daily"
		if _, err := submitted.parseFields(relayapp.RelayConfig{}); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "\n") {
			t.Errorf("%+v returned %v, expected only %q", submitted, err, expected)
		}
	}
}
