package gatewayprotocol

import "net/http"

// Write is what a gateway keeps between the attempts of one request. The zero value precedes the first attempt.
type Write struct {
	// handoffToken is the last released offer. It covers the earlier ones.
	handoffToken string
	isFinal      bool
	// isHandedOff means that an attempt before the current one may take effect.
	isHandedOff bool
}

// RecordRelease must precede the ReleaseByte that answers offer, which is the value of OfferHeader.
func (w *Write) RecordRelease(offer string) {
	if offer == FinalOffer {
		w.isFinal = true
	} else {
		w.handoffToken = offer
	}
}

// IsReleased reports whether the write may take effect.
func (w *Write) IsReleased() bool { return w.isFinal || w.handoffToken != "" }

// MayResend reports whether another attempt is safe. If not, the client gets the current attempt's response, or else 503.
func (w *Write) MayResend() bool { return !w.isFinal }

// BeginAttempt needs MayResend. It returns the value of HandoffHeader, which the attempt omits if that is empty. The gateway
// must have closed the connection of the previous attempt, or have its final response, so that it releases nothing more.
func (w *Write) BeginAttempt() (handoffToken string) {
	w.isHandedOff = w.handoffToken != ""
	return w.handoffToken
}

// MayForward reports whether the client may get a final response with status from the current attempt. If not, it gets
// 503. A client error says that the write had no effect, which a node cannot know of an earlier attempt.
func (w *Write) MayForward(status int) bool {
	return !w.isHandedOff || status < http.StatusMultipleChoices || status >= http.StatusInternalServerError
}
