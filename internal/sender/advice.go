package sender

import "lirra.example/lirra/internal/wire"

// The sentences that tell a user whether to wait or to act.
const (
	AdviceWait         = "Wait: Lirra keeps trying. If this lasts for minutes, check this device's internet connection."
	adviceAskOperator  = "Tell the operator: waiting will not help."
	adviceChangeRegion = "Select another region with --region."
)

// getAdvice returns what a user should do after a session or a flow has ended with reason.
func getAdvice(reason wire.Reason) string {
	switch reason {
	case wire.ReasonUnauthorized:
		return "Ask the operator for a new invitation."
	case wire.ReasonVersionMismatch:
		return "Install the current release of Lirra."
	case wire.ReasonOverloaded, wire.ReasonGatewayFull:
		return "The network is busy: wait a minute, then try again."
	case wire.ReasonUserLimit:
		return "Close some connections or devices that use this invitation, then try again."
	case wire.ReasonEgressDenied:
		return "The operator does not allow this site."
	case wire.ReasonNameNotResolved:
		return "Check the site's name."
	case wire.ReasonConnectionRefused, wire.ReasonConnectionReset, wire.ReasonHostUnreachable, wire.ReasonNetworkUnreachable, wire.ReasonConnectTimeout:
		return "The site or the application failed, not Lirra: try again later."
	case wire.ReasonProtocolViolation:
		return adviceAskOperator
	default:
		return "Try again once Lirra is connected."
	}
}
