/*
 * StartupGate, RestartDetector, Exclusion and Elections. `./check` verifies it.
 *
 * Each leader appends one entry, so a log is a set of terms, and comparing two as integers compares
 * their last entries. A member answers a request in one step, and its sender uses the answer in any
 * later step, which covers delay and loss. Pre-votes and timers only restrict when a replica
 * campaigns, so here it may do so at any time. That covers leadership transfer too.
 * A damaged disk has lost everything after the first election, or is a copy from the previous term.
 * With EXCLUSION and three replicas, any replica may at any time supersede replica EXCLUSION, even one
 * that runs. That lasts until it hears that replica's next gate. Each member has one process.
 *
 * Bounds: REPLICAS, MAX_TERM, MAX_RESTARTS.
 * Each of these removes a fix: CAMPAIGN_UNRECOVERED, KEEP_PROMISES, MIX_ROUNDS, WITNESS_BEHIND.
 */
#define MAJORITY (REPLICAS / 2 + 1)
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define ASSIGN(set, index, value) set = ((set) & ~BIT(index)) | ((value) << (index))
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define OTHERS(index) (BIT(REPLICAS) - 1 - BIT(index))
#define IS_RECOVERED(index) (replicas[index].role != GATE && replicas[index].required == 0)
#define IS_COLLECTING(index) (replicas[index].role == CANDIDATE || \
  (replicas[index].role == LEADER && (replicas[index].log & ~committed) != 0))
#ifdef WITNESS_BEHIND
#define IS_SOLE_WITNESS(index) (IS_RECOVERED(index) && replicas[index].isConfirmed)
#else
#define IS_SOLE_WITNESS(index) (IS_RECOVERED(index) && replicas[index].isConfirmed && \
  replicas[index].term >= replicas[index].confirmedTerm && replicas[index].log >= replicas[index].confirmedLog)
#endif
#ifdef EXCLUSION
#define MAY_EXCLUDE 1
#else
#define MAY_EXCLUDE 0
#define EXCLUSION REPLICAS
#endif
#define REFUSES(receiver, sender) (sender == EXCLUSION && replicas[receiver].hasSuperseded)
#define IS_LINKED (!REFUSES(self, other) && !REFUSES(other, self))
#define SELF replicas[self]
#define OTHER replicas[other]

mtype = { GATE, FOLLOWER, CANDIDATE, LEADER };

typedef Replica {
  mtype role = FOLLOWER;
  byte term = 1;
  byte vote = 1;          /* the set of the one candidate, or 0 */
  byte log;
  byte required;          /* the gate's position, or 0 once the log has reached it */
  byte promises;          /* members that voted or acknowledged in this epoch */
  byte changedTokens;     /* members whose restart token changed in this epoch */
  byte replied;           /* members that have answered this incarnation's probes */
  byte repliedCurrent;    /* those that have not restarted since */
  byte repliedStable;
  byte repliedRecovered;
  bit repliedSoleWitness;
  bit hasSuperseded;      /* the incarnation of EXCLUSION that it accepted last */
  bit isConfirmed;        /* the other replica had superseded it too, in this term and with this log */
  byte confirmedTerm;
  byte confirmedLog;
  byte repliedTerm[REPLICAS];
  byte repliedLog[REPLICAS]
}

Replica replicas[REPLICAS];
byte leaderLogs[MAX_TERM + 1];
byte committed;
byte damaged;
byte restartCount;
byte lastRestarted;
byte self;
byte other;
hidden byte cursor;
hidden byte total;

inline beginEpoch(replica) {
  replicas[replica].promises = 0;
  replicas[replica].changedTokens = 0
}

inline changeRestartToken(replica) {
  for (cursor : 0 .. REPLICAS - 1) {
    if
    :: cursor != replica && IS_COLLECTING(cursor) && !HAS(replicas[cursor].promises, replica) ->
       ASSIGN(replicas[cursor].changedTokens, replica, 1)
    :: else
    fi
  }
}

inline followTerm(replica, newTerm) {
  replicas[replica].vote = (newTerm > replicas[replica].term -> 0 : replicas[replica].vote);
  replicas[replica].term = newTerm;
  replicas[replica].role = FOLLOWER;
  beginEpoch(replica)
}

inline clearReplies(replica) {
  replicas[replica].replied = 0;
  replicas[replica].repliedCurrent = 0;
  replicas[replica].repliedStable = 0;
  replicas[replica].repliedRecovered = 0;
  replicas[replica].repliedSoleWitness = 0;
  for (cursor : 0 .. REPLICAS - 1) {
    replicas[replica].repliedTerm[cursor] = 0;
    replicas[replica].repliedLog[cursor] = 0
  }
}

inline updateRecovery(replica) {
  if
  :: replicas[replica].log >= replicas[replica].required ->
     clearReplies(replica);
     replicas[replica].required = 0;
     ASSIGN(damaged, replica, 0)
  :: else
  fi
}

inline endExclusion(replica) {
  replicas[replica].hasSuperseded = 0;
  replicas[replica].isConfirmed = 0;
  replicas[replica].confirmedTerm = 0;
  replicas[replica].confirmedLog = 0
}

inline restart() {
  endExclusion(self);
  restartCount++;
  lastRestarted = MAX(lastRestarted, self);
  clearReplies(self);
  for (cursor : 0 .. REPLICAS - 1) {
    ASSIGN(replicas[cursor].repliedCurrent, self, 0)
  }
  SELF.role = GATE;
  SELF.vote = 0;
  SELF.required = 0;
  beginEpoch(self)
}

inline answerProbe() {
  if
  :: REFUSES(other, self) -> endExclusion(other)
  :: OTHER.hasSuperseded && self != EXCLUSION -> SELF.hasSuperseded = 1
  :: else
  fi;
  SELF.repliedSoleWitness = (other == EXCLUSION -> SELF.repliedSoleWitness : IS_SOLE_WITNESS(other));
#ifndef KEEP_PROMISES
  if
  :: OTHER.role != GATE && !HAS(SELF.repliedCurrent, other) ->
     changeRestartToken(other);
     beginEpoch(other)
  :: else
  fi;
#endif
#ifdef MIX_ROUNDS
  ASSIGN(SELF.repliedStable, other, 1);
#else
  SELF.repliedStable =
    (HAS(SELF.repliedCurrent, other) && SELF.replied == OTHERS(self) -> SELF.repliedStable | BIT(other) : 0);
#endif
  ASSIGN(SELF.replied, other, 1);
  ASSIGN(SELF.repliedCurrent, other, 1);
  ASSIGN(SELF.repliedRecovered, other, IS_RECOVERED(other));
  /* Values that cannot raise a bound are stored as 0, which saves states. */
  SELF.repliedTerm[other] = (SELF.role == GATE && OTHER.term > SELF.term -> OTHER.term : 0);
  SELF.repliedLog[other] = (OTHER.log > SELF.log || SELF.role != GATE -> OTHER.log : 0)
}

/* Opens the gate, or lowers the required position of a replica that has passed it. */
inline applyBounds() {
  total = 0;
  for (cursor : 0 .. REPLICAS - 1) {
    total = MAX(total, SELF.repliedLog[cursor])
  }
  if
  :: SELF.role == GATE ->
     for (cursor : 0 .. REPLICAS - 1) {
       SELF.term = MAX(SELF.term, SELF.repliedTerm[cursor]);
       SELF.repliedTerm[cursor] = 0
     }
#ifndef KEEP_PROMISES
     changeRestartToken(self);
#endif
     SELF.role = FOLLOWER;
     SELF.vote = BIT(self);
     SELF.required = total
  :: else -> SELF.required = (total < SELF.required -> total : SELF.required)
  fi;
  updateRecovery(self)
}

inline verifyInvariants() {
  for (cursor : 1 .. MAX_TERM) {
    /* A leader holds every entry that was committed in an earlier term. */
    assert(leaderLogs[cursor] <= committed || (leaderLogs[cursor] & committed) == committed)
  }
  total = 0;
  for (cursor : 0 .. REPLICAS - 1) {
    total = total + (IS_RECOVERED(cursor) && (replicas[cursor].log & committed) != committed)
  }
  assert(total < MAJORITY)
}

#ifdef CAMPAIGN_UNRECOVERED
#define MAY_CAMPAIGN (SELF.role != GATE)
#else
#define MAY_CAMPAIGN IS_RECOVERED(self)
#endif
/* The first leader's followers are interchangeable, so they first restart in the order of their indexes. */
#define MAY_RESTART (restartCount < MAX_RESTARTS && (MAY_EXCLUDE || self <= lastRestarted + 1))
#define MAY_DAMAGE (MAY_RESTART && COUNT(damaged | BIT(self)) < MAJORITY)
/* Every gate collects twice to show that it is accepted. Only this one can be refused in between. */
#define NEEDS_ACCEPTANCE (self == EXCLUSION && SELF.role == GATE)
#define HAS_MAJORITY (COUNT(SELF.promises) + 1 >= MAJORITY)
#define RECORD_PROMISE SELF.promises = SELF.promises | (IS_COLLECTING(self) << other & ~SELF.changedTokens)

inline takeLocalStep() {
  if
  :: MAY_RESTART -> restart()
  :: MAY_DAMAGE ->
     if
     :: SELF.term = 1; SELF.log = 0
     :: SELF.term > 1 -> SELF.log = SELF.log & (BIT(SELF.term) - 1); SELF.term--
     fi;
     ASSIGN(damaged, self, 1);
     restart()
  :: (COUNT(SELF.repliedRecovered) >= MAJORITY && !NEEDS_ACCEPTANCE) || SELF.repliedStable == OTHERS(self) ||
     SELF.repliedSoleWitness -> applyBounds()
  :: MAY_EXCLUDE && self != EXCLUSION && SELF.role != GATE -> SELF.hasSuperseded = 1
  :: MAY_CAMPAIGN && SELF.term < MAX_TERM ->
     followTerm(self, SELF.term + 1);
     SELF.role = CANDIDATE;
     SELF.vote = BIT(self)
  :: SELF.role == CANDIDATE && HAS_MAJORITY ->
     assert(leaderLogs[SELF.term] == 0);
     SELF.role = LEADER;
     SELF.log = SELF.log | BIT(SELF.term);
     leaderLogs[SELF.term] = SELF.log;
     beginEpoch(self)
  :: SELF.role == LEADER && HAS_MAJORITY ->
     assert((committed & SELF.log) == committed || (committed & SELF.log) == SELF.log);
     committed = committed | SELF.log;
     beginEpoch(self)
  :: SELF.changedTokens != 0 -> beginEpoch(self)
  :: SELF.role != GATE && SELF.role != LEADER && leaderLogs[SELF.term] != 0 ->
     /* An append whose sender may have died since. */
     followTerm(self, SELF.term);
     SELF.log = leaderLogs[SELF.term];
     updateRecovery(self)
  :: else
  fi
}

inline sendRequest() {
  if
  :: !IS_RECOVERED(self) && !REFUSES(self, other) &&
     (!REFUSES(other, self) || (SELF.role == GATE && !HAS(SELF.repliedCurrent, other))) -> answerProbe()
  :: SELF.hasSuperseded && SELF.role != GATE && !SELF.isConfirmed && OTHER.hasSuperseded && IS_RECOVERED(other) ->
     SELF.isConfirmed = 1;
     SELF.confirmedTerm = OTHER.term;
     SELF.confirmedLog = OTHER.log
  :: IS_LINKED && SELF.required != 0 && OTHER.role == GATE && OTHER.log > SELF.log &&
     (OTHER.log & SELF.log) == SELF.log && OTHER.log < BIT(SELF.term + 1) ->
     /* The log suffix of a member that cannot write. The receiver starts over, which is no fault. */
     SELF.log = OTHER.log;
     restart();
     restartCount--
  :: IS_LINKED && SELF.role == LEADER && OTHER.role != GATE && OTHER.term <= SELF.term ->
     followTerm(other, SELF.term);
     OTHER.log = SELF.log;
     updateRecovery(other);
     RECORD_PROMISE
  :: IS_LINKED && SELF.role == CANDIDATE && OTHER.role != GATE &&
     (OTHER.term < SELF.term || (OTHER.term == SELF.term && (OTHER.vote & OTHERS(self)) == 0)) ->
     followTerm(other, SELF.term);
     if
     :: SELF.log >= OTHER.log && SELF.log >= OTHER.required -> OTHER.vote = BIT(self); RECORD_PROMISE
     :: else
     fi
  :: else
  fi
}

init {
  atomic {
    replicas[0].role = LEADER;
    replicas[0].log = BIT(1);
    leaderLogs[1] = BIT(1)
  }
  do
  :: atomic {
       select (self : 0 .. REPLICAS - 1);
       select (other : 0 .. REPLICAS - 1);
       if
       :: self == other -> takeLocalStep()
       :: else -> sendRequest()
       fi;
       verifyInvariants();
       self = 0;
       other = 0
     }
  od
}
