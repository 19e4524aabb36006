package store

// A new consumer's slots and a new app's log begin above those of all that were dropped. The header's LogFloor serves
// both until AppFloor is set. They must part, since a loss skips many slots, and an app's readers wait for each position's date.

// AppLogStart returns where a new app's log begins.
func (h *Header) AppLogStart() uint64 {
	if h.AppFloor == 0 {
		return h.LogFloor + 1
	}
	return h.AppFloor
}

// RaiseAppFloor has later apps' logs begin after a position.
func (h *Header) RaiseAppFloor(position uint64) {
	if h.AppFloor == 0 {
		h.LogFloor = max(h.LogFloor, position)
	} else {
		h.AppFloor = max(h.AppFloor, position+1)
	}
}

// RaiseSlotFloor has later consumers begin after a slot.
func (h *Header) RaiseSlotFloor(slot uint64) {
	h.AppFloor = h.AppLogStart()
	h.LogFloor = max(h.LogFloor, slot)
}
