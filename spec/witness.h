/* Macros that the models of witness leases and site leases share. */

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* A timer counts down to 0. UNKNOWN is later than every deadline, and never expires. */
#define UNKNOWN 255
#define DECREASE(timer, amount) timer = (timer == UNKNOWN -> UNKNOWN : MAX(timer - (amount), 0))

/* A set of at most 5 nodes is a bit mask. */
#define BIT(node) (1 << (node))
#define COUNT(nodes) (((nodes) & 1) + ((nodes) >> 1 & 1) + ((nodes) >> 2 & 1) + ((nodes) >> 3 & 1) + ((nodes) >> 4 & 1))
#define HAS_MAJORITY(nodes, members) (2 * COUNT((nodes) & (members)) > COUNT(members))
/* nodes shares a member with every majority. */
#define INTERSECTS_MAJORITIES(nodes, members) (2 * COUNT((nodes) & (members)) >= COUNT(members))

/*
 * Each REACH_ macro of a model names a state that the complete protocol must reach.
 * spec/check requires that this assertion fails, so that no model passes by doing nothing.
 * CHECK_GOAL belongs in one step. EXPECT_REACHABLE tests every state.
 */
bool is_goal_reached;
#define CHECK_GOAL(condition) is_goal_reached = (condition); assert(!is_goal_reached)
#define EXPECT_REACHABLE(condition) active proctype Goal() { d_step { (condition) -> CHECK_GOAL(true) } }
